#!/usr/bin/env bash
# Runs a command as the child of process 1 of new PID, mount and network namespaces, which run.py creates.
# When this script exits, the kernel removes the namespaces' processes and mounts.
# Usage: run-isolated.sh TIMEOUT_SECONDS COMMAND...
set -eu
(($$ == 1)) || { echo "$0 must be process 1 of a new PID namespace: use run.py" >&2; exit 2; }

# SIGKILL cannot end a process that writes to a frozen file system.
unfreeze_file_systems() {
  findmnt --raw --noheadings --types ext4 --output TARGET | while read -r mount_point; do
    if [[ $mount_point == "$TMPDIR"/* ]]; then fsfreeze --unfreeze "$mount_point" 2>/dev/null || true; fi
  done
}

mount -t tmpfs none /dev/shm
mount -t tmpfs none /run # "ip netns" creates its files here.
ip link set lo up
trap unfreeze_file_systems EXIT
timeout --foreground --signal INT --kill-after 5 "$@"
