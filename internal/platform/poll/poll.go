// Package poll waits in real time, within a context. Code on an event.Loop uses its timers instead.
package poll

import (
	"context"
	"time"
)

// Sleep returns true after duration, or false once ctx ends.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// Until calls check at once, and again after each interval, until it returns nil. If ctx ends first, it returns check's last error.
func Until(ctx context.Context, interval time.Duration, check func() error) error {
	for {
		if err := check(); err == nil || !Sleep(ctx, interval) {
			return err
		}
	}
}
