# With two connections, one user makes a leaf refuse everybody, root included

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** no fault. A user has 10 MiB of reads that wait for a version, which is its half. It then queues two `SET`s of 16 MiB in a Redis `MULTI`, and sends no `EXEC`.
- **Symptom:** for all 15 s of the test, root's and another user's `put` exit 75: `take 10428928 of 8056302 bytes, 0 of them from this connection`.
- **Cause:** `GetRequestLimit` (internal/platform/budget/budget.go:81) lowers the limit of requests to 40 MiB less the gateway's memory, here 7.7 MiB, below what is already admitted. `CheckCommand` (gateway.go:83) accepts the command beside up to 12 MiB of requests, and nothing evicts either.
- **Fix:** the gateway's growth leaves 4 MiB besides the requests that were admitted before it, whoever holds them. That allowance falls as they end. See [shares.md](../shares.md).
- **Test:** `TestGatewayLeavesMemoryBesidesTheAdmittedRequests`, and the scenario of this name.
- **Cost:** beside a large Redis command, a leaf's requests can take 4 MiB more than before.
