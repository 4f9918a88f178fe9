package transport

import (
	"runtime"
	"testing"
	"time"
)

// The loops outnumber the Ps, and a collection must stop the world while they wait.
func TestLoopsOnOwnThreadsWakeAndHoldNoP(t *testing.T) {
	loops := make([]*Loop, runtime.GOMAXPROCS(0)+1)
	for index := range loops {
		loops[index] = startLoop(t, nil, ShardLimits())
	}
	for range 3 {
		expirations := make(chan struct{}, len(loops))
		for _, loop := range loops {
			loop.PostAndWait(func() { loop.NewTimer(func() { expirations <- struct{}{} }).Reset(time.Millisecond) })
		}
		for range loops {
			select {
			case <-expirations:
			case <-time.After(time.Minute):
				t.Fatal("a timer of 1 ms did not expire within a minute")
			}
		}
		runtime.GC()
	}
}
