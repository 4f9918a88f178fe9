//go:build !amd64

package prefetch

import "unsafe"

func prefetchShared(unsafe.Pointer, int, int) {}

func prefetchExclusive(unsafe.Pointer, int) {}

func prefetchEach([]Address, int) {}

func prefetchEachExclusive([]Address) {}
