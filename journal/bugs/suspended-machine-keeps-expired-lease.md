# After a machine's suspension, an expired lease was reported as valid

- **Found by:** a model comparing the code with clock_gettime(2). Another reproduced it with a stopped process and emulated clocks. No machine was suspended.
- **Symptom:** `Lease.check` succeeded for 3 s while another process held the lock.
- **Cause:** The deadlines of Go, C, Python and `lease run` used `CLOCK_MONOTONIC`, which omits a suspension.
- **Fix:** They use `CLOCK_BOOTTIME`. Go's timers and C's condition variables cannot. So while a Go process has a lease, package `bootclock` compares the two clocks every 250 ms and resets its timers, and the thread of a C lease sleeps for at most 1 s. A timerfd would be exact, but needs a descriptor for each C lease. The check of a lease reads the clock itself, so it has no such delay.
- **Tests:** `TestLeaseCountsSuspension`, `TestTerminationCountsSuspension`, and `test_lease_end` in api_test.c. All advance the clock, and suspend nothing.
