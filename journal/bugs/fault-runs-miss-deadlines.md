# The fault runs sometimes broke the `deadline` rule on a correct build

**Found by** a model running CI on an unchanged release.

**Symptom.** In one of two runs on a nearly idle machine, `TestSeeds` reported calls that ended 2.1 to 2.4 s after their deadline, where 2 s are allowed.
On a busy machine seed 3 had 138 of them, and seed 22 failed too. The late calls that were printed were commits of the pipelined load's bursts.

**Cause.** The load was wrong, not the client. A `Pipeline` runs callbacks only in `Poll`, and the callback records the call's end.
`runPipeline` drew and started 160 commits and 48 wide reads between two polls. With timers around each part, the gaps between polls reached 0.97 s in a run that passed.
Starting the calls took 60 to 230 ms of that. The rest went to drawing requests, under a mutex that every session shares.
A call that times out needs two polls, one to notice and one for the callback, and the next burst can fall between them.

**Fix.** The load draws a burst's requests first, and polls after each. It then starts all 208 calls between two polls, as before, so they still fill the send windows.
The 2 s, the seeds, the burst's size and its interval are unchanged.

**Check.** With a planted bug, in which a `Pipeline` call ignores its context for a further 3 s, `TestSeeds` fails with `deadline` violations.
Three of the four seeds caught it. Another model planted a narrower bug, in which only the sweep of ended contexts is 3 s late, and no seed caught that one.
Probably the broker's own timeout reply ends the call first. That bug was not run against the earlier load.
