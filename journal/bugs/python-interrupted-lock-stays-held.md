# A Python `lock` call that raises `KeyboardInterrupt` can keep the lock, and nobody can release it

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. A signal whose handler raises (SIGINT, or SIGALRM as a timeout) arrives at any time during an uncontended `lock`, or after the last wait of a contended one. The process handles the exception and keeps its lease.
- **Symptom:** the call raises, the key stays, and the lease is still renewed. Every contender waits for the life of the lease.
- **Cause:** the enqueue ignores a cancellation for 2 s (clients/c/lock.c:22), and the listing that follows does not check again before 400 ms. So `_native.lock` succeeds, CPython then runs the handler, and the result is dropped (clients/python/src/rootcast/_session.py:300). Barriers and watches have `call_once` for this.
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
