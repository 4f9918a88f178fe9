package server

const maxFreeCount = 512

// FreeList keeps up to maxFreeCount objects of one loop for reuse. The zero value is empty.
type FreeList[T any] struct {
	free []*T
}

// Take returns the object that was last put, or else the result of allocate.
func (l *FreeList[T]) Take(allocate func() *T) *T {
	last := len(l.free) - 1
	if last < 0 {
		return allocate()
	}
	object := l.free[last]
	l.free[last], l.free = nil, l.free[:last]
	return object
}

// Put keeps object unless the list is full.
func (l *FreeList[T]) Put(object *T) {
	if len(l.free) < maxFreeCount {
		l.free = append(l.free, object)
	}
}
