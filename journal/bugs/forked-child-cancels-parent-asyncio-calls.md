# A forked child's `sys.exit` canceled its parent's asyncio calls

- **Found by:** a model testing the client libraries.
- **Symptom:** The waiting call and all later ones failed in the parent, and the child never exited.
- **Cause:** The child canceled its copy of the task, and wrote to the eventfd that it shares with the parent.
- **Fix:** A child changes no descriptor of its parent's workers. That check alone would hang the parent: the child then closes its event loop, which removes the loop's wake-up socket from the shared epoll instance. So workers wake each loop through an eventfd, and not with `call_soon_threadsafe`. An eventfd for each worker, registered for each call, was tried first: with 32 tasks, a read took 66 to 68 µs instead of 38 to 42.
- **Tests:** `test_calls_continue[fork]`, with the default event loop, which CI also runs on 3.10.
