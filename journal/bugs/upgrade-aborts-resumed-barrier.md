# A rise of the level aborted a resumed barrier

**Found by** a model testing rolling upgrades.

**How it showed.** A rank missed its release below level 3. After the upgrade and any other barrier, it got "no record of the round".

**Cause.** Every outcome older than the oldest caller record counted as evicted, although rounds below level 3 never had one.

**Fix.** From level 4, the first record is preceded by an empty one with sequence number 0, which the first eviction removes. Inferring
"never evicted" from a low byte count was rejected: the eviction of one large record also leaves it low, and a call that did not count would be released.
A store whose first record was made by 0.4.0 still aborts a call that resumes a round of 0.3.0.

**Cost.** None.

**Test.** `TestRoundOfLowerLevelIsNotMistakenForEvictedOne`.
