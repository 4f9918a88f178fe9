package tree

// prefetchRange starts loading size bytes at offset from n into the CPU cache.
// The range need not lie within the node: a prefetch never faults.
//
//go:noescape
func prefetchRange(n *node, offset, size int)
