# After a request above 2 KiB, a leaf keeps a stalled relay for 15 s, and its clients lose their locks

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** One ordinary fault on another machine: the relay's interface gets a wrong MTU (as in F9). Any client of the leaf then puts 3,000 bytes.
- **Symptom:** It moves after 16 s. Renewals are queued behind the put, so an unrelated `rootcast lock`, with default flags, kills its program and exits 2. The other relay and all members were healthy.
- **Cause:** internal/broker/upstream/progress.go:21,118: behind any frame above `MaxUnbudgetedFrameBytes`, the stall timeout is `inputBudgetTimeout`, in case the parent waits for memory. Heartbeats still arrive, and rounds probe the parent on another connection. 15 s exceeds the recommended TTL and the 10 s of an arrival set.
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
