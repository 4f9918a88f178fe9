package resp

import (
	"context"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
)

// keyLocks orders the commands that retry on one key, so that none starves. It holds only keys that are locked.
type keyLocks struct {
	mutex sync.Mutex
	locks map[string]*keyLock
}

type keyLock struct {
	semaphore *semaphore.Weighted
	// callerCount counts the holder and the waiters.
	callerCount int
}

func (l *keyLocks) isLocked(key string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.locks[key] != nil
}

// lockKey waits for the earlier callers, or until ctx ends. The caller must call unlock in either case.
func (l *keyLocks) lockKey(ctx context.Context, key string) (unlock func()) {
	lock := l.addCallers(key, 1)
	err := lock.semaphore.Acquire(ctx, 1)
	return func() {
		if err == nil {
			lock.semaphore.Release(1)
		}
		l.addCallers(key, -1)
	}
}

func (l *keyLocks) addCallers(key string, count int) *keyLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.locks == nil {
		l.locks = map[string]*keyLock{}
	}
	lock := l.locks[key]
	if lock == nil {
		lock = &keyLock{semaphore: semaphore.NewWeighted(1)}
		l.locks[strings.Clone(key)] = lock // key aliases a connection's input
	}
	lock.callerCount += count
	if lock.callerCount == 0 {
		delete(l.locks, key)
	}
	return lock
}
