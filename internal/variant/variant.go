// Package variant selects an experimental design at run time, so that designs alternate within one run.
package variant

import (
	"os"
	"syscall"
)

var selected = []byte{0}

func init() {
	if file, err := os.Open(os.Getenv("ROOTCAST_VARIANT_FILE")); err == nil {
		selected, _ = syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ, syscall.MAP_SHARED)
	}
}

// Is reports whether the first byte of the file is name.
func Is(name byte) bool { return selected[0] == name }
