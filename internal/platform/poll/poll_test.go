package poll

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestUntil(t *testing.T) {
	for successfulCall, expected := range map[int]string{1: "<nil>", 3: "<nil>", 4: "call 3 failed"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
			defer cancel()
			callCount := 0
			err := Until(ctx, time.Second, func() error {
				if callCount++; callCount < successfulCall {
					return fmt.Errorf("call %d failed", callCount)
				}
				return nil
			})
			if fmt.Sprint(err) != expected || callCount != min(successfulCall, 3) {
				t.Errorf("Until returned %v after %d calls, expected %s when call %d succeeds", err, callCount, expected, successfulCall)
			}
		})
	}
}
