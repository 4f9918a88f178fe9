package prefetch

import "unsafe"

//go:noescape
func prefetchShared(base unsafe.Pointer, offset, size int)

//go:noescape
func prefetchExclusive(address unsafe.Pointer, size int)

//go:noescape
func prefetchEach(addresses []Address, lineCount int)

//go:noescape
func prefetchEachExclusive(addresses []Address)
