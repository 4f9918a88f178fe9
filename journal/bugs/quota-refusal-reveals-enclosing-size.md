# A quota's refusal gives the size of a prefix that the user may not read

- **Found by:** a model reading release 0.9.0. It was reproduced in the state machine.
- **Symptom.** A user with a grant of `job/1/` exceeds a quota of `job/`. The error has the exact size of `job/`, which includes other users' keys, so repeated refusals show when and how much they write.
- **Cause.** `checkGrowth` had one message for all users.
- **Fix.** From level 8, the message has the size only if the user may read the whole prefix. Refusals are recorded, so lower levels keep the old text.
- **Limit.** Any shared quota tells a writer whether its commit fits, so a user can still measure the free space with commits that fill it. The store's total is no secret: `status` shows its memory.
- **Cost.** One lookup of a grant for each refusal.
- **Test.** `TestQuotaRefusalOmitsTheSizeOfAnUnreadablePrefix`.
