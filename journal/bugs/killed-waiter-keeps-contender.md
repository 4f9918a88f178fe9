# A killed waiter kept its place under a shared lease

- **Found by:** a model testing [the removal of abandoned contenders](../abandoned-contenders.md). **Open.**
- **Symptom:** a waiter had resumed its job's lease, and was killed. Its key got the lock at its turn, and held it until the job ended.
- **Cause:** the key's only tie to a process is its lease, which another process renews.
- **Attempt:** a prototype over the Python client waited under a private lease, and put the key again under the caller's at its turn. Three successive holders then had versions that ended in 93, 98 and 96.
  The key's version is the fencing token, so other systems would refuse the third holder. Taking the token from the key's name breaks every program that compares it with the key's version, as C programs and scripts do.
- **Rejected without a build:** keeping the key under the private lease would release the lock of a holder that exits and leaves it to the shared lease, and so give it two holders.
  A write that changes a key's lease and keeps its version would work. It is a new kind in the log, the history and each client, with a fallback below level 8. It would not help if the process is killed just after its turn.
- **Remedy:** a lease of its own for a contender that may be killed, as `rootcast lock` has.
- **Test:** the scenario of this name, which is expected to fail.
