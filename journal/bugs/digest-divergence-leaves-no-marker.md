# A member with diverged state could restart and serve it

**Found by** a model reading the code.

**How it showed.** A member that had stopped for a differing digest started again, and could serve until the next comparison.

**Cause.** Only a conflict of logs wrote `DIVERGED`.

**Fix.** Both kinds of divergence write the marker.

**Cost.** A divergence that was only in memory also needs an operator.

**Test.** `TestDigestDivergenceRefusesRestart`.
