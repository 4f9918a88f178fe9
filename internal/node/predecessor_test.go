package node

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitForPredecessorEndsWithTheLock(t *testing.T) {
	for holdDuration, expected := range map[time.Duration]time.Duration{0: 0, 100 * time.Millisecond: 100 * time.Millisecond, time.Hour: maxExitDuration} {
		synctest.Test(t, func(t *testing.T) {
			directory, startTime := t.TempDir(), time.Now()
			if holdDuration > 0 {
				lock, err := newDataFS().Lock(filepath.Join(directory, "LOCK"))
				if err != nil {
					t.Fatal(err)
				}
				time.AfterFunc(holdDuration, func() { _ = lock.Close() })
				defer time.Sleep(holdDuration)
			}
			waitForPredecessor(t.Context(), directory)
			if elapsed := time.Since(startTime); elapsed < expected || elapsed > expected+lockPollInterval {
				t.Errorf("with a lock for %s the wait took %s, expected %s", holdDuration, elapsed, expected)
			}
		})
	}
}
