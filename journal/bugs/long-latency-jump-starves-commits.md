# Commits fail for a while after their latency rises to 1.2 s or more (open)

- **Found by:** a model that tried other delays against [the fix for 800 ms](latency-jump-starves-commits.md), which has the figures.
- **Cause.** The window must grow from 96 commits to 3,000 at 1.5 s. A slow start begins after three round trips, and then adds only what keeps the latency below 2 s if it is a queue after all: a third in each round trip.
- **Why it stays.** With doubling in every round trip from the third, the window would reach the load only after 12 s, which is past the callers' deadlines of 10 s.
  So only a jump to the needed size would help. A store whose capacity has collapsed looks the same until then, and would get a backlog of about 45 s.
- **Left to try.** The leader could report how long a commit waited for it, which needs a new field in each reply.
- **Test.** The scenario of this name, which is expected to fail and runs only by name.
