#!/bin/sh
# Runs a job with one rank on each broker, and requeues it if a rank fails.
# Usage: job.sh JOB_ID ENDPOINT...
set -eu
job_id=${1:?usage: job.sh JOB_ID ENDPOINT...}
shift
export ROOTCAST_ENDPOINT="${1:?usage: job.sh JOB_ID ENDPOINT...}"
session_directory=$(mktemp -d)
trap 'rm -r "$session_directory"' EXIT

for attempt in 1 2 3; do
  # Each attempt has its own prefix, so no rank can read an address of an earlier one.
  prefix="job/$job_id/$attempt/" rank=0 pids='' failure_count=0
  for endpoint; do
    ROOTCAST_ENDPOINT=$endpoint ROOTCAST_SESSION="$session_directory/$attempt.$rank" \
      "$(dirname "$0")/rank.sh" "$prefix" "$attempt" "$rank" $# &
    pids="$pids $!" rank=$((rank + 1))
  done
  for pid in $pids; do
    wait "$pid" || failure_count=$((failure_count + 1))
  done
  rootcast delete --prefix "$prefix" >/dev/null
  if [ "$failure_count" -eq 0 ]; then
    echo "job $job_id succeeded in attempt $attempt"
    exit 0
  fi
  echo "job $job_id: $failure_count ranks failed in attempt $attempt; requeued"
done
exit 1
