//go:build !mutation

package node

import "github.com/cockroachdb/pebble/v2/vfs"

func newDataFS() vfs.FS { return vfs.Default }
