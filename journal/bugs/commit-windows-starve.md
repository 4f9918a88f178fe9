# Some relays' commit windows starved after the leader's death

- **Found by:** a model that killed the leader at 160,000 commits a second, with 56 relays. 51,893 calls failed, 10 to 29 s later and on healthy machines too. Some relays sent 110 to 2,000 commits a second behind a long queue, while others sent all 2,900 at the same latency.
- **Causes.**
  1. A window may always carry twice its usual rate, which it measures only while its queue is short. After 10 s of queueing it had forgotten that rate, and took its load for a burst.
  2. The bound on an overloaded store's latency follows each window's own base latency. Near the bound, the windows with the lowest estimate shrank until the others had no queue.
- **Fix.** A window keeps its usual rate while its queue is long, and its bound rises by a twelfth of its queue time. [overload-0.10.0.md](../overload-0.10.0.md) has the alternatives.
- **Test.** `TestWindowsShareTheBacklogOfASlowStore` in flow.
