# Without a majority, a broker that is ahead of every member serves no miss

This bug is open. Release 0.5.0 has it too.

- **Found by:** a model testing the fix for [a broker on an older member](bug-no-majority-reads-fail-on-older-member.md).
- **Symptom:** The only survivor of three members lacked the last commit. On a broker that had it, eventual reads, reads with an older token and listings failed unless they were cached.
- **Cause:** A fetch asks for the broker's version, and a listing pins it.
- **Tried:** Without a majority, a fetch asked only for the read's own version, and its reply filled no cache. Both point reads of the case then succeeded, and the broker's tests passed. The listing still failed.
- **Why it was not kept:** Eventual reads of one session then alternate between the cache's snapshot and an older one, which they never do on one broker today. The quorum age also rises under overload, when uncached replies would add fetches. A listing needs the survivor's root, which a relay that is ahead does not announce to its leaves.
