"""The switch port of a relay has an MTU of 8,950 bytes in a network of 9,000. Its leaf, whose other relay works, reads
a value of 200 kB that the relay has cached.

With --control, the port keeps the MTU of 9,000 bytes.
"""

import os
import sys

from lib.relayport import LEAF_INDEX, OTHER_RELAY_INDEX, RELAY_INDEX, SwitchedRelayDeployment
from lib.scenario import check_condition, exit_with_result
from lib.switch import run_ip

with SwitchedRelayDeployment() as cluster:
    cluster.start_store()
    value = os.urandom(100_000).hex()
    cluster.require_success(OTHER_RELAY_INDEX, "put", "job/1/input", "--file", "-", input_text=value)
    cluster.require_success(RELAY_INDEX, "get", "job/1/input")
    run_ip(f"link set port mtu {9000 if '--control' in sys.argv else 8950}")
    status, output = cluster.run_client(LEAF_INDEX, "get", "job/1/input", timeout="25s")
    message = f"the read failed for 25 s, and the leaf's parent is {cluster.get_leaf_parent_name()}: {output[:300]}"
    check_condition(status == 0 and output == value, message)
exit_with_result("the leaf read the value")
