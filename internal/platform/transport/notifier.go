package transport

import (
	"sync"
	"sync/atomic"
)

// Notifier reports the readiness of descriptors that no Loop owns. It is edge-triggered, and safe for concurrent use.
type Notifier struct {
	poller    *poller
	goroutine sync.WaitGroup
	isClosing atomic.Bool

	// mutex is held from polling to the last callback, so no event of a closed descriptor reaches its successor.
	mutex     sync.Mutex
	callbacks map[int32]func(events uint32)
}

// NewNotifier returns a running notifier.
func NewNotifier() (*Notifier, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	n := &Notifier{poller: p, callbacks: map[int32]func(uint32){}}
	n.goroutine.Go(func() { p.run(n.dispatchEvents) })
	return n, nil
}

func (n *Notifier) dispatchEvents() (isOpen bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, ready := range n.poller.pollEvents() {
		if callback := n.callbacks[ready.Fd]; callback != nil {
			callback(ready.Events)
		}
	}
	return !n.isClosing.Load()
}

// Watch passes descriptor's epoll events for input and hangups to callback, which must not block or use the notifier.
func (n *Notifier) Watch(descriptor int, callback func(events uint32)) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.callbacks[int32(descriptor)] = callback
	return n.poller.addDescriptor(descriptor)
}

// WatchOutput sets whether the callback of descriptor is also told about output space.
func (n *Notifier) WatchOutput(descriptor int, isWatched bool) error {
	return n.poller.watchOutput(descriptor, isWatched)
}

// Unwatch drops the callback of descriptor, which the caller then closes.
func (n *Notifier) Unwatch(descriptor int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.callbacks, int32(descriptor))
}

// Close waits for the last callback.
func (n *Notifier) Close() {
	n.isClosing.Store(true)
	n.poller.wake()
	n.goroutine.Wait()
	n.poller.close()
}
