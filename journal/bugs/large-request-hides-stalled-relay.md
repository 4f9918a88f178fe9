# After a request above 2 KiB, a leaf keeps a stalled relay for 15 s, and its clients lose their locks

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** One ordinary fault on another machine: the relay's interface gets a wrong MTU (as in F9). Any client of the leaf then puts 3,000 bytes.
- **Symptom:** It moves after 16 s. Renewals are queued behind the put, so an unrelated `rootcast lock`, with default flags, kills its program and exits 2. The other relay and all members were healthy.
- **Cause:** internal/broker/upstream/progress.go:21,118: behind any frame above `MaxUnbudgetedFrameBytes`, the stall timeout is `inputBudgetTimeout`, in case the parent waits for memory. Heartbeats still arrive, and rounds probe the parent on another connection. 15 s exceeds the recommended TTL and the 10 s of an arrival set.
- **Fix:** the 15 s apply only to the links for large transfers. A stalled link of either kind starts [path checks](../path-checks.md) with full-size packets, which also precede a return. A renewal uses a second connection while the first is late. The put took 3 s.
- **Cost:** a parent that reads nothing from a child for 2.5 s for lack of memory now loses that child.
- **Tests:** `TestBrokerAvoidsParentThatDropsFullSizePackets`, `TestRenewalBypassesStalledParentLink`, and the scenario of this name.
