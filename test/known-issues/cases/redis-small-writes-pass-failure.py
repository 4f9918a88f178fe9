"""No write may be applied behind an aborted barrier if the client issued it before it read any reply.

The client is Node's net.Socket with one write() for each command, which is what ioredis does for commands that a
program issues without await. With --control, all commands are in one write(), as in pipeline.exec(). Needs node.
"""

import subprocess
import sys

from lib.scenario import Cluster, check_condition, exit_with_result

WRITE_COUNT = 1000
PROGRAM = r"""
const [path, writeCount, mode] = process.argv.slice(1);
const socket = require("net").connect(path, () => {
  const commands = ["CLIENT SETINFO LIB-NAME ioredis\r\n", "ROOTCAST.BARRIER job/1/ready 0 2 50\r\n"];
  for (let index = 0; index < writeCount; index++) commands.push(`SET job/1/${index} value\r\n`);
  commands.push("QUIT\r\n");
  for (const chunk of mode == "single" ? [commands.join("")] : commands) socket.write(chunk);
  for (const deadline = Date.now() + 200; Date.now() < deadline; ); // synchronous work of the program
});
socket.resume();
"""

with Cluster("--members", "1", "--brokers", "1") as cluster:
    mode = "single" if "--control" in sys.argv else "separate"
    subprocess.run(["node", "-e", PROGRAM, cluster.brokers[0]["resp_socket"], str(WRITE_COUNT), mode], check=True)
    applied_count = len(cluster.require_success(0, "list", "job/1/").splitlines())
    message = f"{applied_count} of {WRITE_COUNT} writes behind the aborted barrier were applied"
    check_condition(applied_count == 0, message)
exit_with_result("every write behind the aborted barrier was refused")
