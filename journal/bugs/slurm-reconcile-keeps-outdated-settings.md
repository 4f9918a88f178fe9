# `reconcile` ignored a corrected `rootcast.env`

- **Found by:** a model testing [the end of Slurm jobs](../slurm-job-end.md). No release had the bug.
- **Symptom:** after `PATH` was corrected to include `squeue`, jobs with a killed epilog still kept their grants.
- **Cause:** the running instance had read the settings once, and its lock kept out new ones while any record existed.
- **Fix:** each pass reads them again.
- **Cost:** one subshell every 5 s.
- **Test:** the scenario of this name.
