#!/usr/bin/env bash
# Runs one machine's part of a benchmark on many machines. docs/scale.md has the order of the steps.
# BIN has rootcast and rootcast-bench, CONFIG is the output of "prepare", STATE holds data, sockets and
# process IDs, and OUTPUT receives logs and results. Further arguments go to the node or the generator.
#
#   prepare BIN CONFIG MEMBER_HOSTS RELAY_HOSTS LEAF_HOSTS LEAVES_PER_HOST    (lists are separated by spaces)
#   start-member BIN CONFIG STATE OUTPUT HOST
#   start-brokers BIN CONFIG STATE OUTPUT HOST
#   generate BIN STATE OUTPUT_FILE GENERATOR_INDEX GENERATOR_COUNT
#   stop STATE member|brokers
#   print-usage STATE    (CPU seconds of the nodes, steal seconds, sent bytes and packets, TCP retransmissions)
set -euo pipefail
shopt -s nullglob
readonly member_port=7400 relay_port=7401 metrics_port=7399

prepare() {
  local bin=$1 config=$2 leaves_per_host=$6 host relay_count=0 arguments=()
  for host in $3; do arguments+=(--member "$host=$host:$member_port"); done
  # The first brokers become the relays, and each host's leaves are spread over all of them.
  for host in $4; do
    arguments+=(--brokers "$host-0=$host:$relay_port")
    relay_count=$((relay_count + 1))
  done
  for host in $5; do arguments+=(--brokers "$host-[1-$leaves_per_host]=$host:$((relay_port + 1))"); done
  "$bin/rootcast" init --dir "$config" --fanout "$relay_count" "${arguments[@]}"
}

start-member() {
  local bin=$1 config=$2 state=$3 output=$4 host=$5
  local node=(--cluster "$config/cluster.toml" --name "$host" --data-dir "$state/member")
  mkdir -p "$state"
  [[ -d $state/member ]] || "$bin/rootcast" member bootstrap "${node[@]}"
  "$bin/rootcast" member run "${node[@]}" --listen-address "0.0.0.0:$member_port" --metrics-address "0.0.0.0:$metrics_port" "${@:6}" \
    >>"$output/member.log" 2>&1 &
  echo $! >"$state/member.pids"
}

start-brokers() {
  local bin=$1 config=$2 state=$3 output=$4 host=$5 credentials name
  mkdir -p "$state"
  for credentials in "$config/credentials/$host"-*.pem; do
    name=$(basename "$credentials" .pem)
    local role=(--metrics-address off)
    [[ $name != "$host-0" ]] || role=(--listen-address "0.0.0.0:$relay_port" --metrics-address "0.0.0.0:$metrics_port")
    "$bin/rootcast" broker --cluster "$config/cluster.toml" --name "$name" --socket "$state/$name.sock" "${role[@]}" "${@:6}" \
      >>"$output/brokers.log" 2>&1 &
    echo $! >>"$state/brokers.pids"
  done
}

generate() {
  "$1/rootcast-bench" run --endpoints "$2/*[0-9].sock" --output "$3" --generator-index "$4" --generator-count "$5" "${@:6}"
}

stop() {
  local pid_file=$1/$2.pids pid
  [[ -f $pid_file ]] || return 0
  xargs kill <"$pid_file" 2>/dev/null || true
  while read -r pid; do
    while [[ -e /proc/$pid/exe ]]; do sleep 0.05; done
  done <"$pid_file"
  rm "$pid_file"
}

print-usage() {
  local ticks_per_second
  ticks_per_second=$(getconf CLK_TCK)
  cat /dev/null "$1"/*.pids | sed 's|.*|/proc/&/stat|' | xargs -r cat | awk -v t="$ticks_per_second" '{s += $14 + $15} END {printf "%.1f ", s / t}'
  awk -v t="$ticks_per_second" '$1 == "cpu" {printf "%.1f ", $9 / t}' /proc/stat
  awk '$1 == "IpExt:" && $2 ~ /^[0-9]/ {printf "%s ", $9}' /proc/net/netstat
  awk '$1 == "Tcp:" && $2 ~ /^[0-9]/ {print $12, $13}' /proc/net/snmp
}

case "${1:-}" in
  prepare | start-member | start-brokers | generate | stop | print-usage) "$@" ;;
  *) echo "unknown step '${1:-}': the first lines of $0 list the steps" >&2; exit 2 ;;
esac
