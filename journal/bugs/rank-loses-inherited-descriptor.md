# A random rank lacked an inherited descriptor

- **Found by** a model testing `rootcast exec -n 128 -- program 63>log`.
- **Cause.** In the child, Go's `ForkExec` moves its error pipe to the number after the highest passed descriptor if the pipe's number is lower, whatever is open there. The highest was the PMI socket, or the `/dev/null` that `exec.Cmd` opens as standard input.
- **Fix.** The launcher opens both itself, and renumbers each until its successor is not inheritable. `lease run` passes only descriptors 0 to 2, and is not affected.
- **Rejected.** A number above all inherited descriptors: there may be none below `RLIMIT_NOFILE`.
- **Cost and limits.** One `fcntl` for each rank. Descriptor 3 is still `PMI_FD`.
- **Test.** `TestChildKeepsInheritedDescriptors` in internal/platform/proctree.
