# `init` refuses the output of `scontrol show topology` for blocks

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use, with `topology/block` and Slurm 24.11 or later. `scontrol` prints an `AggregatedBlock=` line for each union of blocks. That format is from Slurm's source (topology_block.c) and a public sample; no such Slurm was run.
- **Symptom:** `line 3: unknown key "AggregatedBlock"`.
- **Cause:** `slurmKeys` in internal/node/config/slurm.go:21 lacks the key.
- **Fix:** such lines are skipped. Rings and tori become racks, and a nested `Include` is relative to the first file, as in Slurm.
- **Test:** `TestReadSlurmTopology`, `TestNestedIncludeIsRelativeToTheFirstFile`, and the scenario of this name.
