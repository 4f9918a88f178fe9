"""latency-jump-starves-commits, with replies that begin to take 1.5 s.

With --control they take 100 ms.
"""

import os
import sys

script = os.path.join(os.path.dirname(sys.argv[0]), "latency-jump-starves-commits.py")
os.execv(sys.executable, [sys.executable, script, "--long", *sys.argv[1:]])
