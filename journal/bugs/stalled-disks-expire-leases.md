# Leases expire, and jobs die, while a majority's disks hang

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** An ordinary fault: both followers' disks hang for 25 s, as on shared storage. All disks, or one beside a dead member, do too.
- **Symptom:** A 10 s lease is gone afterwards. Every launcher of `exec --ttl 4s` exits 2 with "lease expired", though it retried throughout. With `--ttl 10s`, 55 s do the same; the default 30 s survived.
- **Cause:** internal/member/raftnode/proposer.go:192,378: heartbeats keep the leader in office, so it stamps entries with advancing log time while nothing commits. No election renews the leases. Retries do not help: attempts lengthen to 16 s (internal/client/retry/retry.go), and the gap between two logged renewals exceeds the TTL.
- **Fix:** the leader's log clock [stops](../leases.md#a-stall-of-commits) once it has committed nothing for 0.4 s, while it has an uncommitted entry or refuses proposals. Barriers count that time as a pause.
- **Test:** `TestLogTimeOmitsStallOfCommits`, and the scenario of this name.
- **Cost:** with syncs of more than 0.4 s, leases and TTLs last longer, and barriers confirm their callers as after an election.
