#!/usr/bin/env bash
# Runs a command as the child of process 1 of new PID, mount and network namespaces, which run.py creates.
# When this script exits, the kernel removes the namespaces' processes and mounts.
# Usage: run-isolated.sh TIMEOUT_SECONDS COMMAND...
set -eu
(($$ == 1)) || { echo "$0 must be process 1 of a new PID namespace: use run.py" >&2; exit 2; }

mount -t tmpfs none /dev/shm
mount -t tmpfs none /run # "ip netns" creates its files here.
ip link set lo up
status=0
# Python prints the stacks of its threads at SIGABRT, and Go those of its goroutines at SIGQUIT.
timeout --foreground --signal ABRT "$@" || status=$?
if ((status == 124)); then
  echo "timeout after $1 s"
  kill -QUIT -1 || true # This reaches only the namespace's processes.
  kill -CONT -1 || true
  sleep 1
  find "$TMPDIR" -name '*.log' -exec tail --verbose --lines 400 {} +
fi
exit $status
