package main

import (
	"fmt"
	"runtime/debug"
	"time"
)

// watchdogTimeout exceeds the sum of the timeouts within one run, so only a call that ignores its context reaches it.
const watchdogTimeout = 10 * time.Minute

// startWatchdog ends the process with the stacks of all goroutines, unless the timer is stopped within timeout.
func startWatchdog(taskName string, timeout time.Duration) *time.Timer {
	return time.AfterFunc(timeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s did not end within %s", taskName, timeout))
	})
}
