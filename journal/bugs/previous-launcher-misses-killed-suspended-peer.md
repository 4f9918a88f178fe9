# A launcher of 0.9.0 missed a peer that was killed during a suspension

- **Found by:** a model testing [the suspension of a job](../suspension.md). No release had the bug.
- **Symptom:** a job with launchers of both releases hung.
- **Cause:** the dead launcher's key had the long lease, and the launcher that watched it did not read its state.
- **Fix:** a launcher takes the long lease only if the previous one has published a state.
- **Cost:** one read at SIGTSTP. A job that is suspended before all launchers have joined is not covered.
- **Test:** the scenario of this name.
