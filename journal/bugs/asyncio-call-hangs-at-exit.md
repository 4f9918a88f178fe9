# A call of `rootcast.asyncio` from an `atexit` function never returns, and the process keeps its locks

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. The program registers a cleanup with `atexit` at start-up, which runs `asyncio.run(session.delete(...))`. The blocking client works there.
- **Symptom:** it hangs without end. The lease's native thread keeps renewing, so the finished process holds its lock and liveness keys until it is killed. With `asyncio.wait_for`, the cancellation writes 8 bytes to a closed descriptor: `OSError: Bad file descriptor`, or a write into whichever file has reused that number.
- **Cause:** `weakref.finalize` (clients/python/src/rootcast/_workers.py:69) also runs at exit, before `atexit` functions that were registered earlier. It ends each idle thread, which closes its eventfd (:45). The worker stays in `_idle_workers`, and `_acquire_worker` (:86) gives it the call.
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
