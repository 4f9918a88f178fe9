# A signal handler waited for the fence or allgather that it had interrupted

- **Found by:** a model testing [the fix for barriers](signal-handler-barrier-times-out.md).
- **Symptom:** a Python handler that resumed the interrupted fence or allgather timed out, although the round completed.
- **Cause:** the interrupted call had acquired the round, and could not continue below the handler. Sharing its arrival needs a position, which a merged fence learns only from its reply.
- **Fix:** the nested call takes the round over. It treats the outer call's request as lost, completes that call's writes under the same commit ID, and releases the round as a cancellation would. Both calls then resume the round in turn.
  Lost attempts and resumptions already had their rules, so this deleted the sharing of arrivals. If the writes fail, the outer call keeps the round.
- **Rejected without a build:** a helper thread for each call of the main thread would slow every barrier. Arriving without completing the writes could return a token that does not cover them.
- **Cost:** the outer call arrives again if the nested one did not end the round. If its timeout has passed by then, it is aborted, and the next call gets the outcome. A nested call with another size is refused.
- **Test:** the scenario of this name, and `test_handler_resumes_interrupted_call`, which also interrupts calls before any reply.
