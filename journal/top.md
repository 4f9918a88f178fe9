# Finding the busiest users and prefixes

## Problem

Usage by user existed only in each broker's metrics, and usage by prefix nowhere. The goal was an answer from 12,000 brokers within 2 s, for under 2% of their CPU time.

## When to count, and how to collect

| Option | Verdict |
|---|---|
| A sketch of prefixes that is always on | Rejected on paper: every request pays, and the depth and the filters are fixed beforehand |
| Count at the members | Rejected on paper: they see neither cache hits nor the user of a read |
| **Count during a window that the query opens** | Chosen. Otherwise a request pays two comparisons, which `BenchmarkRequest` cannot resolve: hits took 181 to 291 ns without them, and 195 to 341 ns with them |
| Forward each broker's report, as the survey does | Rejected on paper: up to 12,000 times 512 rows through the members |
| Each relay waits for all children | Rejected for the survey already: a silent leaf costs its ancestors' subtrees |
| **Merge until 200 ms after the window, and then forward late reports singly** | Chosen. Reports add up, so no timeout is nested |

A summary keeps its 256 largest rows, and adds the largest dropped count to an error bound. Misra-Gries has a better worst case, but subtracts from the rows that it keeps,
which has no meaning for the other three columns. In `TestMergedCountsAreWithinMaxError`, the bound stays below 1% of the total for uniform, Zipf and distinct names.

At first, a broker that changed its parent during the window lost its report. Of 12,100 brokers on noisy hosts, about 280 were unanswered, and their logs show 200 to 300 moves a second
under load and after their start. Such a broker now reports to its new parent, as not final. Each node therefore keeps a query for 2 s after its final report. The former parent never gets a final
report, so the command runs until its timeout. A move while the query or the report is in flight still loses it.

## The cost on a leaf

156 brokers on 8 cores, each with 140 requests a second, which is a leaf's rate at 12,000. Seconds with and without `top` alternated, 22 to 30 times. That resolves only about 1.3%, so `perf` ranked the designs.

| Design | Added CPU time of a leaf | In the profile |
|---|---|---|
| Update both tables for each request ("server: measure the busiest users and prefixes on request") | 3.7 ± 1.8% | Not taken |
| Append a sample, and summarize at the end; the first 512 requests are all samples ("server: append samples during the window, and summarize them at its end") | 4.7 ± 1.6% | 4.0% |
| Sample from the 17th request on, and one in 8 from the 33rd sample | 0.9 ± 1.9% | 2.1% |
| **The same, with preallocated samples** | 2.8 ± 1.2%, or 0.33 ms | 1.7% |

The profile omits the two added wakeups. A relay added 1.0 ± 0.9%. **So a run costs about 2% of the second in which it runs, and the goal holds for one run in two seconds, not for runs back to back.**
With 1,000 idle brokers and the first design, a run cost a leaf 80 µs, and a relay of 66 children 1.3 ms. By calculation, that is 2 ms for a relay of 110, or 0.3% of its 0.6 cores at peak.

- **Wrong guess: the tables were the cost.** A sample takes about 2.5 µs in either design, because a leaf's caches are cold at each request. Only fewer samples helped. Even a skipped request costs 0.4%.
- Fewer samples made a small broker's total noisy. A sample now stands for its actual gap, so the total is exact, and only the shares are estimates.
  In a model, a share of 25% has a standard error of 36, 17, 7 and 5% among 140, 1,000, 10,000 and a million requests.

## Time

| Cluster | `top` |
|---|---|
| 1,000 processes on 8 cores, 21,000 requests a second | Median 1.05 s, and at most 1.12 s in 12 runs |
| With a paused leaf | 1.81 s, and that leaf is named |
| 11,990 brokers in `loadsim`, at 160,000 commits a second | 1.024 s of simulated time. The total was 0.04% off |

The first simulation reached only a third of the brokers: its frontends lacked the `server.Group` that a real member has.

## Awaited keys

Each hop merges the waits for a key, so the members together know all keys, but not who waits, and a wait stays there for up to 30 s after its client has left.
The query therefore goes down to the children that wait under the prefix, and each broker counts only its own clients. A restricted user can start it, so a child of a member runs one at a time, 100 ms apart.
It is a request of its own, since the MPI launcher calls `InspectPrefix` on every node.

## Accuracy and limits

- A request and its reply count for the prefix of its first key, cut to 256 bytes. A request without a key counts only for its user.
- A broker counts its requests exactly, and divides them among users and prefixes by sampling. A quarter of one broker's requests has a standard error of 36% among 140, and of 7% among 10,000.
  More brokers or a longer `--duration` reduce it.
- Each node forwards its 256 largest rows. If any were dropped, the line `omitted` bounds how much a rate can be too low.
- The figures omit the brokers in the lines `no answer` and `release 0.8.0`. A broker takes part in four measurements at once. The exit status is 75 only if no member answered.

On 8 cores of a Xeon, `top` took 1.05 s for 1,000 brokers under load, and 1.8 s with one of them paused. It took 1.02 s for 12,000 simulated brokers (`BenchmarkExascaleTop`).
Brokers measure nothing unless it runs. One run costs a leaf with 140 requests a second about 0.3 ms of CPU time, which is 2 to 3% of its use in that second, and a relay about 1%.

`--json` prints `total`, `users`, `prefixes`, `max_omitted_rate`, `measured_broker_count`, `unanswered_brokers`, `outdated_brokers` and `unanswered_members`. A prefix that is not UTF-8 is in `prefix_base64`.
