# A resent large commit stops all writes on a slow link

- **Found by:** a model testing [the fix for slow links](slow-member-link-never-delivers-append.md), whose case does not resend its commit. Release 0.7.0 has it too.
- **Symptom:** At 150 kB/s to the only running follower, a commit of 1.2 MB with a long timeout stopped all writes until after that timeout.
- **Cause, by reading:** Each attempt times out, and each retry appends another copy, so every commit waits longer than its own attempt lasts.
  The link also carried a fragment twice, probably because the check for a repeated probe omits the kernel's buffer. The first copy's acknowledgment then lets the next overdue ping close the link.
- **Not tried, for lack of time:** Recognizing a resent commit before it enters the log, and answering it with the first copy's result. Removing the repeated probe would not suffice, since one copy alone needs 8 s.
- **Fix:** [slow-links.md](../slow-links.md).
- **Test:** The scenario `slow-link-resent-commit-stops-writes`.
