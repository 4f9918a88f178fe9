# A pause ended the exit's wait for a deletion

- **Found by:** a model testing release 0.10.0.
- **Symptom:** C programs returned from `main` after their locks had failed in a broker's restart. After a pause of 1.2 s, some exited at once, and left their keys under a resumed lease.
- **Cause:** [`wait_for_exit_timeout`](c-exit-in-handler-blocks-deletion.md) counts a pause as time in which `state_mutex` was held. One failed attempt to lock it then ends the wait, and the lease's thread takes it on resuming.
- **Fix:** the wait ends after 500 consecutive failed attempts, whatever the clock says.
- **Test:** the scenario of this name.
