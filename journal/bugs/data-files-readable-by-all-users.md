# Every local user could read a member's files

**Found by** a model testing access control.

**How it showed.** In an existing data directory with mode 0755, a user without a grant read a value with `grep`.

**Cause.** Files had mode 0666 less the umask, and only a directory that the member created was private.

**Fix.** The member sets umask 077, and restricts existing files when it opens the directory. It leaves the directory's mode alone: it may not own it, and a mistyped path could be a shared directory.

**Cost.** A tool that copies the files must run as the member's user or as root.

**Test.** `TestDataFilesArePrivate`.
