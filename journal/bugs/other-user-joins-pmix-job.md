# Any Unix user could join a job through PMIx, and abort it

**Found by** a model testing `exec`.

**Symptom.** A user without a grant, in a user namespace with the job's user ID, connected to `rootcast-pmix` as rank 0, and ended root's job with `PMIx_Abort`.

**Cause.** Over TCP, OpenPMIx's `native` security module believes the user ID that the client reports.

**Fix.** The helper defines `accept`, which the library's listener then calls. It asks the kernel, through sock_diag, who owns the other end, and closes
the connection unless that is the helper's own user. It also refuses if the kernel does not answer, and says so.

**Rejected.**
- The server module's `listener` callback: recent releases of OpenPMIx never call it.
- A secret namespace: it would not stop [an idle connection](idle-connection-hangs-pmix-job.md).
- Returning an error from `accept`: some releases then stop listening. The library gets a socket whose peer has closed.

**Cost.** One netlink request for each rank. The kernel needs `CONFIG_INET_DIAG`. A rank that changes its user ID before `MPI_Init` is refused, as the library refused it before.

**Test.** `TestExecWithPMIx/other_user` (test/e2e).
