# shellcheck shell=sh
# Settings and functions of prolog, epilog and reconcile. The caller sets link_directory and script_directory.
#
# A job that may have state in the store has a record: an empty file that is named after its ID. It is created before
# "job start" and deleted after "job end". Both commands run under the record's lock, so they never overlap.

# slurmctld passes no environment of its own, so the settings come from a file beside the script or its symbolic link.
export PATH=/usr/local/bin:/usr/bin:/bin
: "${link_directory:?}" "${script_directory:?}"
if [ -e "$link_directory/slurm.conf" ]; then SLURM_CONF=${SLURM_CONF:-$link_directory/slurm.conf}; fi
# shellcheck source=/dev/null
if [ -e "$link_directory/rootcast.env" ]; then . "$link_directory/rootcast.env"; fi
export SLURM_CONF
scheduler_prefix=${ROOTCAST_SCHEDULER_PREFIX:-job/}
cluster_file=${ROOTCAST_CLUSTER_FILE:-/etc/rootcast/cluster.toml}
# Slurm clusters that share a controller's machine have different prefixes, and must not see each other's records.
record_directory=${ROOTCAST_RECORD_DIRECTORY:-$(dirname "$cluster_file")/credentials/slurm}/$scheduler_prefix

# lock_record JOB_ID [FLOCK_FLAG] creates a record, and holds its lock on descriptor 9.
lock_record() {
  # The previous holder may have deleted the file.
  while command exec 9>>"$record_directory$1" && flock ${2:+"$2"} 9; do
    # shellcheck disable=SC3013 # dash, bash and BusyBox have -ef.
    if [ "$record_directory$1" -ef /dev/fd/9 ]; then return 0; fi
  done
  return 1
}

# register_job locks the record of SLURM_JOB_ID. Once it returns, reconcile runs outside the process group that Slurm kills.
register_job() {
  umask 077
  if mkdir -p "$record_directory" && lock_record "$SLURM_JOB_ID"; then
    setsid --wait sh -c '"$@" &' sh "$script_directory/reconcile" "$link_directory" </dev/null >/dev/null 2>&1 9>&-
  else
    log_error "cannot create a record in $record_directory: job $SLURM_JOB_ID keeps its state if its epilog fails"
  fi
}

# list_allocated_jobs [SQUEUE_FLAG...] prints the ID of each job that may have processes. A completing job lists only the nodes that still have some.
# All components of a heterogeneous job use the prefix of the first, so a component FIRST+INDEX counts for that job too.
# shellcheck disable=SC2120
list_allocated_jobs() {
  queue=$(squeue --noheader --local --all --array --format='%A %i %N' "$@") || return
  printf '%s\n' "$queue" | awk 'NF > 2 { print $1; if (sub(/[+].*/, "", $2)) print $2 }'
}

# contains_line TEXT LINE
contains_line() { printf '%s\n' "$1" | grep -Fqx "$2"; }

# end_job JOB_ID TIMEOUT ends every attempt of a job, and deletes its record.
end_job() {
  rootcast job end "$scheduler_prefix$1/" --timeout "$2" --cluster "$cluster_file" && rm -f "$record_directory$1"
}

# slurmctld discards the output of its scripts.
log_error() { logger --stderr --tag rootcast-slurm --priority daemon.err "$1" || true; }
