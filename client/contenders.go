package client

import (
	"context"
	"sync"
	"time"

	"holloway.example/rootcast/internal/client/retry"
)

// contenderSet counts the keys of locks that a client must delete before it closes: those of
// calls to Lock and Unlock in progress, and of failed ones. It is safe for concurrent use.
type contenderSet struct {
	// closing ends when Client.Close starts, which ends each wait for a lock.
	closing      context.Context
	startClosing context.CancelFunc

	mutex sync.Mutex
	count int
	// emptied is closed when count falls to zero after closing has ended. It is nil unless drain waits for that.
	emptied chan struct{}
	// resumedTTL is the longest TTL of a lease that the client has resumed.
	resumedTTL time.Duration
}

// addContender returns false if the client is closing. Otherwise removeContender must follow.
func (s *contenderSet) addContender() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closing.Err() != nil {
		return false
	}
	s.count++
	return true
}

func (s *contenderSet) removeContender() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count--; s.count == 0 && s.emptied != nil {
		close(s.emptied)
	}
}

func (s *contenderSet) recordResumedLease(ttl time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resumedTTL = max(s.resumedTTL, ttl)
}

// drain ends each wait for a lock, and waits until the keys are deleted, for a limited time.
func (s *contenderSet) drain() {
	s.mutex.Lock()
	s.startClosing()
	if s.count > 0 && s.emptied == nil {
		s.emptied = make(chan struct{})
	}
	emptied, timeout := s.emptied, min(max(s.resumedTTL, retry.MinLockDrainTimeout), retry.MaxLockDrainTimeout)
	s.mutex.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(timeout):
		}
	}
}
