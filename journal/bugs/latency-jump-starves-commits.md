# Commits fail after a lasting rise of their latency

- **Found by:** a model that delayed the members' replies by 800 ms under a load of 2,000 puts a second. 15,717 of 30,000 failed at their deadline of 10 s. With 100 ms, none did.
- **First cause.** A retry takes over the open call of its first attempt, and the window timed the reply from the retry. A trace showed samples of 180 to 300 ms among those of 800.
  The least became the base latency, so the overload bound took the rest for a queue, and held the window at a third of the load.
- **Second cause.** A window took a latency for its base only while the store's backlog was below the least windows. A window that was larger at the rise stayed near the bound, and neither grew nor shrank.
- **Fix.** A retry keeps the first attempt's start. And a window has a *slow start*, in which it may double, if the mean latency of a round has stayed within an eighth while the backlog changed by half,
  or has doubled without a backlog. Any change of the latency ends it. Only if the backlog then doubles at the same latency does that become the base.
- **Tests.** `TestRetryOfForwardedCommitDoesNotShrinkTheWindow`, `TestWindowsCarryTheirLoadAfterALastingRiseOfTheLatency`, and the scenario of this name. `TestSlowStartsKeepTheBacklogOfAnOverloadedStoreShort` guards the cost.
- **Open:** [a rise to 1.2 s or more](long-latency-jump-starves-commits.md).

Failed puts of 30,000 on real processes, in one run each:

| The replies' delay, ms | With the first fix | With both |
|---|---|---|
| 0 to 500, 0 to 800, and 50 to 600 | 0 | 0 |
| 100 to 800 | 4,392 | 0 |
| 0 to 1,000 | 9,403 | 0 |
| 0 to 1,200 | 20,744 | 594 |
| 0 to 1,500 | 23,276 | 18,258 |

## Cost

Each reply costs a few additions. A capacity that drifts under overload changes the backlog at a constant latency, and so begins slow starts.
These are the store's backlog in the model of 16 windows, in seconds, over 90 s in which the capacity varied by a factor of 2.6 below the load. No window's base latency rose in the first three rows.

| Capacity | Median and maximum before | After |
|---|---|---|
| Random steps each 0.1, 0.5 or 2 s; a wave of 2.5 s; or stalls | 0.5 to 0.6, and 0.7 to 1.5 | The same |
| A wave of 10 s | 0.5, 0.7 | 0.5, and 0.8 to 1.8 |
| A wave of 25 s | 0.5, 0.6 | 0.5, and 0.9 to 1.0 |
| Constant, and the backlog is within the least windows | 1.4, 1.4 | 1.4, 1.8 |

None of this has run on many machines.

## Wrong guesses

- **The bound's slow growth is the cause.** The model had no retries, and the slow start alone still failed 5,590 puts. Only a trace of the real broker showed the short samples.
- **A slow start needs no new base.** The drain of the queue ended it, the old bound shrank the windows again, and the rate varied between 66 and 110% of the load.
- **Any steady latency without a backlog may begin one.** In the last row, slow starts then followed each other, and held the backlog at 2 s. Hence the doubling.
