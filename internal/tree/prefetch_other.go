//go:build !amd64

package tree

// prefetchRange does nothing on this architecture. See prefetch_amd64.go.
func prefetchRange(*node, int, int) {}
