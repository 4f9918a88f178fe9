# An edit of the cluster file dropped its POSIX ACL

- **Found by:** a model testing the fixes of release 0.10.0.
- **Symptom:** a user whom only the ACL let read the file lost that access, and the group got the permissions of the mask.
- **Cause:** the edit renames a new file over it, and copied only the mode and the owner.
- **Fix:** it copies the ACL too, or removes the one that the new file has inherited.
- **Test:** `TestEditKeepsACL`.
- **Cost:** none.
