# An upgraded member cannot open its store under the same rlimit

- **Found by:** a model as tester.
- **Symptom.** Release 0.9.0 opens and serves a store with 1.5M keys with a TTL and 3M others under `RLIMIT_DATA` of 1,200 MiB. A build of this release exited with `out of memory` at each start.
- **Cause.** [While the store is opened](opening-heap-limit-slows-restart.md), `Governor.limitHeap` let the heap grow to 1.5 times its live size. An rlimit counts that mapping for good, so the tree gets up to 150 MiB less.
- **Fix.** That change is undone.
- **Tests:** `TestHeapLimitOfOpeningStoreIgnoresLiveHeap`, and the scenario of this name.
