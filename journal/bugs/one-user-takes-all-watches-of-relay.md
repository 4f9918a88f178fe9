# One user's idle watches stop every other user's new watches below the same relay

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** no fault. One user has 6,000 watches of distinct 1 KiB keys on each of 10 leaves of a rack, within its limit on each. By arithmetic, short keys need about 150,000: the documented 22,000 on 7 leaves.
- **Symptom:** it prints `reset`, and then nothing for the 10 s of the test, without an error. `put` and `get` there take 0.03 s.
- **Cause:** a feed's poll names no user (internal/server/watch.go:236), so the member counts all of a relay's watches as one share (watch.go:117, memory.go:119). It refuses the rest with `ErrOverloaded`, which clients retry silently.
- **Fix:** a broker names the user in `Watch`, `WaitKey`, `ArrivalSets` and `ListWaits`, and relays and members keep one share for each user. A new watch beyond it ends with `ErrQuotaExceeded`. A refusal of a shared call fails only the requests of its opener. See [shares.md](../shares.md).
- **Test:** `TestUserWhoFillsAResourceDisturbsNoOther`, `TestRefusalAtTheParentEndsNoWatchOfAnotherUser`, and the scenario of this name.
- **Cost:** up to 5 bytes in those messages, from revision 7. A watch counts at a parent for up to 10 s after its end.
