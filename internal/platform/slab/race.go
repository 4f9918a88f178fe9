//go:build race || mutation

package slab

// The race detector ignores memory outside the Go heap, and the fault runner's builds usually lack it.
func init() { ClearOnFree.Store(true) }
