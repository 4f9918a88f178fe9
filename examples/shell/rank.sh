#!/bin/sh
# One rank of job.sh. ROOTCAST_SESSION carries the fence's token to the reads that follow it.
set -eu
prefix=$1 attempt=$2 rank=$3 size=$4

rootcast fence "${prefix}published" --rank "$rank" --size "$size" "${prefix}address/$rank" "node$rank:$((5000 + attempt))" >/dev/null
if [ "$attempt" -eq 1 ] && [ "$rank" -eq 0 ]; then
  echo "rank 0 simulates a crash" >&2
  exit 1
fi
next_rank=$(((rank + 1) % size))
address=$(rootcast get "${prefix}address/$next_rank")
echo "attempt $attempt: rank $rank connects to $address"
