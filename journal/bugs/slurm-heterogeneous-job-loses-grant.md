# A heterogeneous Slurm job lost its grant with its first component

- **Found by:** a model testing [the epilog's wait](../slurm-job-end.md).
- **Symptom:** after `scancel`, the checkpoint of the second component got `permission denied`.
- **Cause:** all components use the prefix of the first, and the scripts judged each component's nodes alone.
- **Fix:** a component's nodes count for the first one too.
- **Cost:** one more `squeue` in the epilog of a heterogeneous job.
- **Test:** the scenario of this name.
