// Package prefetch starts loading memory into the CPU cache, so that several misses
// overlap. A prefetch is a hint: it never faults, and is not an access that can race.
package prefetch

import "unsafe"

// LineBytes is the size of a cache line.
const LineBytes = 64

// Range prefetches size bytes at offset from base, for reading. They need not lie within *base, and base may be nil.
func Range[T any](base *T, offset, size int) { prefetchShared(unsafe.Pointer(base), offset, size) }

// Value prefetches *pointer for reading. pointer may be nil.
func Value[T any](pointer *T) { Range(pointer, 0, int(unsafe.Sizeof(*pointer))) }

// ValueForWrite is Value for memory that another core may hold, and that this one will write.
func ValueForWrite[T any](pointer *T) {
	prefetchExclusive(unsafe.Pointer(pointer), int(unsafe.Sizeof(*pointer)))
}

// Address is a location to prefetch. It does not keep the memory alive.
type Address uintptr

// Locate returns the address at offset from base.
func Locate[T any](base *T, offset int) Address {
	return Address(uintptr(unsafe.Pointer(base)) + uintptr(offset))
}

// Each prefetches lineCount cache lines, at least one, from each of addresses.
//
// A prefetch that misses the TLB does not retire until its page walk has ended. Walks therefore overlap only if
// few instructions separate their prefetches, which separate calls of Range do not achieve. See journal/read-cost.md.
func Each(addresses []Address, lineCount int) { prefetchEach(addresses, lineCount) }

// EachForWrite is Each for one line of memory that another core may hold, and that this one will write.
func EachForWrite(addresses []Address) { prefetchEachExclusive(addresses) }
