"""`init --slurm-topology` takes the output of `scontrol show topology` for blocks (docs/configuration.md).

Since Slurm 24.11, that output has an AggregatedBlock line for each union of blocks. --control omits that line.
"""

import sys

from lib.scenario import check_condition, exit_with_result
from lib.topology import read_groups

text = (
    "BlockName=east BlockIndex=0 Nodes=gpu[1-2] BlockSize=2\nBlockName=west BlockIndex=1 Nodes=gpu[3-4] BlockSize=2\n"
)
if "--control" not in sys.argv:
    text += "AggregatedBlock=east,west BlockIndex=2 Nodes=gpu[1-4] BlockSize=4\n"
groups = read_groups(text)
check_condition(groups == {"east": ["gpu1", "gpu2"], "west": ["gpu3", "gpu4"]}, f"init gave {groups}")
exit_with_result("each base block is a group")
