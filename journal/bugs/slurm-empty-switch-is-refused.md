# `init` refuses a Slurm topology with an empty switch

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. Since 25.05, Slurm accepts a bare `SwitchName=burst`, which dynamic nodes join later. `scontrol` prints an empty `Nodes=` for it. Both facts are from Slurm's source (switch_record.c, topology_tree.c); no such Slurm was run.
- **Symptom:** `switch "burst" has neither Nodes nor Switches` for the file, and `expected KEY=VALUE at "Nodes="` for the output.
- **Cause:** internal/node/config/slurm.go:107 refuses the bare switch. The pattern at line 18 needs a value, and line 89 knows only `(null)`.
- **Fix:** a value may be empty, and a switch may have neither nodes nor switches.
- **Test:** `TestReadSlurmTopology`, and the scenario of this name.
