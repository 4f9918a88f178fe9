"""`init --slurm-topology` takes a topology with a leaf switch that has no nodes yet, as Slurm 25.05 and later do.

For such a switch, `scontrol show topology` prints an empty Nodes value. --control gives the switch a node.
"""

import sys

from lib.scenario import check_condition, exit_with_result
from lib.topology import read_groups

is_control = "--control" in sys.argv
expected_groups = {"east": ["cpu1", "cpu2"], **({"burst": ["cloud1"]} if is_control else {})}
TEXTS = {
    "topology.conf": "SwitchName=east Nodes=cpu[1-2]\n"
    f"SwitchName=burst{' Nodes=cloud1' * is_control}\n"
    "SwitchName=core Switches=east,burst\n",
    "the output of scontrol": "SwitchName=east Level=0 LinkSpeed=1 Nodes=cpu[1-2]\n"
    f"SwitchName=burst Level=0 LinkSpeed=1 Nodes={'cloud1' * is_control}\n"
    "SwitchName=core Level=1 LinkSpeed=1 Nodes=cpu[1-2] Switches=east,burst\n",
}
for description, text in TEXTS.items():
    groups = read_groups(text)
    check_condition(groups == expected_groups, f"for {description}, init gave {groups}")
exit_with_result("the empty switch is omitted")
