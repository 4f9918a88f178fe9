# A slow leader of three stays while a follower lags in its apply (open)

- **Found by:** a model that tested slow machines in release 0.9.0. `TestNoSuccessorLagsInApply` shows it with `-members 3`, in seeds 1 to 6.
- **Trigger:** two of three members are slow at once. Commits keep the leader's added latency, and no answer is wrong.
- **Cause:** a leader stays while those that do not complain form a majority with it. The lagging follower answers no echo, so that it is not chosen as the successor. The prompt one then has no faster voter to name.
- **Why it stays:** the lagging follower's complaint alone would have to suffice, and one member with a bad link could then depose a healthy leader. `member transfer-leader` moves the leadership by hand.
- **Test:** `TestSlowLeaderOfThreeStaysBesideALaggingFollower`, which is an expected failure.
