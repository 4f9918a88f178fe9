# Operation costs of release 0.2.0

This is the last complete run of `test/costs`. [docs/operation-costs.md](../docs/operation-costs.md#method) has the method, and
[slow-corners.md](slow-corners.md) has what the suite found.

Commit c4dce13, on an idle virtual machine with 32 AMD EPYC cores. Times are medians of three runs, in ms. The handoff p99 is
2.3 ms without an operation. It and the growth of resident memory are for `go` at the full count, with the worst run in parentheses.
A dash means that the combination was not measured, or that the interface cannot express it.
The figures predate the staging of commits above 32 KiB, and Redis reads at Latest.

| Case | Count | `go`: smallest | A tenth | Full count | `cli` | `redis` | Handoff p99 | Member, leaf MiB |
|---|---|---|---|---|---|---|---|---|
| `put` | 100,000 | 2.0 | 28 | 164 | 655 | 457 | 101 (146) | 92, 0 |
| `put-scattered`, among ten times as many keys | 100,000 | - | 24 | 162 | - | - | 179 (196) | 61, 16 |
| `put-long-keys`, 1 KiB | 30,000 | 1.4 | 87 | 617 | - | - | 249 (426) | 232, 27 |
| `put-common-prefix`, 1 KiB | 30,000 | 1.6 | 83 | 704 | - | - | 206 (362) | 274, 27 |
| `put-deep-keys`, 480 components | 30,000 | 1.9 | 74 | 462 | - | - | 203 (350) | 269, 32 |
| `put-ttl` | 100,000 | 2.0 | 40 | 373 | - | - | 289 (342) | 102, 16 |
| `put-bytes`, one value | 16 MiB | 1.5 | 39 | 239 | 440 | 179 | 101 (109) | 148, 17 |
| `conditions` | 100,000 | 2.2 | 40 | 235 | 492 | - | 162 (177) | 24, 6 |
| `add` | 100,000 | 2.0 | 23 | 150 | 338 | 275 | 145 (208) | 64, 7 |
| `append` | 100,000 | 1.3 | 38 | 368 | 705 | - | 342 (391) | 98, 1 |
| `append-30KiB-values` | 10,000 | - | 7.7 | 74 | - | - | 202 (297) | 284, 4 |
| `log-and-delete-prefix`, alternating | 90,000 | - | 23 | 172 | - | - | 165 (175) | 44, 11 |
| `delete` | 100,000 | 1.8 | 16 | 81 | 231 | - | 70 (76) | 53, 7 |
| `delete-prefixes` | 100,000 | 1.5 | 17 | 110 | - | - | 194 (199) | 44, 15 |
| `delete-prefix` | 1,000,000 | 1.8 | 5.5 | 2.6 | 11 | 2.7 | 3.6 (6.4) | 0, 0 |
| `delete-prefix-ttl` | 1,000,000 | 1.5 | 2.2 | 1.9 | - | - | 7.1 (15) | 3, 0 |
| `delete-prefix-leased` | 1,000,000 | 1.5 | 2.0 | 1.8 | - | - | 2.7 (5.5) | 0, 0 |
| `delete-prefix-watched`, until the watcher has it | 1,000,000 | 2.0 | 176 | 1,353 | - | - | 16 (22) | 35, 8 |
| `revoke-lease`, keys | 65,000 | 1.3 | 9.3 | 95 | 96 | - | 102 (146) | 54, 0 |
| `get` | 10,000 | 0.6 | 7.2 | 36 | 60 | 39 | 16 (17) | 4, 6 |
| `get-long-keys`, 1 KiB | 10,000 | 0.8 | 23 | 135 | - | - | 112 (121) | 18, 31 |
| `get-2KiB-values` | 10,000 | - | 28 | 259 | - | - | 60 (84) | 107, 39 |
| `get-snapshot` | 10,000 | 1.5 | 6.9 | 44 | 64 | 45 | 15 (16) | 3, 5 |
| `get-bytes`, one value | 16 MiB | 0.6 | 5.9 | 74 | 229 | 87 | 15 (16) | 39, 16 |
| `follow-bytes` | 16 MiB | 1.9 | 6.6 | 132 | 200 | - | 8.1 (10) | 67, 22 |
| `list` | 1,000,000 | 2.2 | 196 | 1,725 | 2,053 | 4,147 | 8.7 (26) | 32, 2 |
| `list-one-level`, directories | 1,000,000 | 1.6 | 187 | 1,777 | 2,149 | - | 8.7 (17) | 29, 4 |
| `watch`, changes | 100,000 | 0.8 | - | 286 | 441 | - | 7.5 (9.2) | 16, 19 |
| `watchers` of one prefix | 10,000 | 2.0 | 14 | 104 | - | - | 82 (94) | 5, 15 |
| `wait-for-key`, waiters | 10,000 | 2.5 | 22 | 182 | - | - | 110 (129) | 17, 13 |
| `barrier`, ranks on one leaf | 10,000 | 3.0 | 21 | 114 | - | - | 33 (106) | 2, 9 |

The smallest input is one key, 10 keys under a prefix, or an empty or 64-byte value. At that size a command takes 9 to 14 ms, which is mostly
its process, and Redis 0.7 to 4 ms. As `user`, the full `put` takes 268 ms, `delete-prefix` 1.8 ms and `list` 1,807 ms.
Memory is the largest growth in the three runs, so it omits what a process reuses from an earlier run.

At c0f8e13, `get-bytes` of 16 MiB takes 76 ms against 51 ms for release 0.2.0, as medians of nine alternating runs. The largest `put` takes 195 against 187 ms,
`put-long-keys` 590 against 620 ms, and `put-bytes` 299 against 300 ms.

In five runs of `expire` on a shared machine with a load average of 35, leases with a million keys took 7 to 10 s to expire, and the handoff p99 was 119 to 255 ms.
