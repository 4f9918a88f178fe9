#!/usr/bin/env bash
# Runs one machine's part of a benchmark on many machines. docs/scale.md has the order of the steps.
#
#   prepare MEMBER_HOSTS RELAY_HOSTS LEAF_HOSTS LEAVES_PER_HOST   Writes $CONFIG. Lists are separated by spaces.
#                                  Relays are dedicated unless the first of their hosts also has leaves.
#   start-member [FLAG...]
#   start-brokers [FLAG...]        Starts this host's relay and leaves.
#   generate NAME INDEX COUNT [FLAG...]   Runs generator INDEX of COUNT on this host's leaves.
#   stop member|relay|leaves [SIGNAL]
#   sample NAME [FLAG...]          Until SIGTERM, records this host's usage, sockets and metrics for shares.py.
#   profile NAME SECONDS           Writes the CPU profiles of this host's member, relay and first leaf.
#
# $HOST is this machine's name or IP address. $BIN has rootcast, rootcast-bench and sample, $STATE holds data, sockets and
# process IDs, and $OUTPUT receives logs and results. Metrics and profiles are served without authentication.
set -euo pipefail
shopt -s nullglob
: "${HOST:=$HOSTNAME}" "${BIN:=bin}" "${CONFIG:=config}" "${STATE:=state}" "${OUTPUT:=output}"
# A node's name must not be an IP address.
readonly host_name=${HOST//./_} member_port=7400 relay_port=7401
# A role's profiles are at the port after that of its metrics. Only the first leaf serves either.
declare -rA metrics_ports=([member]=7390 [relay]=7392 [leaves]=7394)
listen_host=0.0.0.0 profile_host=127.0.0.1
[[ $HOST == *[a-z]* ]] || listen_host=$HOST profile_host=$HOST

prepare() {
  local host relay_flag=--dedicated-relays relay_hosts arguments=()
  read -ra relay_hosts <<<"$2"
  for host in $1; do arguments+=(--member "${host//./_}=$host:$member_port"); done
  # The first brokers become the relays, and each host's leaves are spread over all of them.
  [[ " $3 " != *" ${relay_hosts[0]} "* ]] || relay_flag=--brokers arguments+=(--fanout "${#relay_hosts[@]}")
  for host in "${relay_hosts[@]}"; do arguments+=("$relay_flag" "${host//./_}-0=$host:$relay_port"); done
  for host in $3; do arguments+=(--brokers "${host//./_}-[1-$4]=$host:$((relay_port + 1))"); done
  "$BIN/rootcast" init --dir "$CONFIG" "${arguments[@]}"
}

# start-node ROLE NAME COMMAND...
start-node() {
  local role=$1 name=$2 port=${metrics_ports[$1]} monitoring=(--metrics-address off)
  [[ -s $STATE/$role.pids ]] || monitoring=(--metrics-address "$listen_host:$port" --pprof-address "$profile_host:$((port + 1))")
  "$BIN/rootcast" "${@:3}" --cluster "$CONFIG/cluster.toml" --name "$name" "${monitoring[@]}" >>"$OUTPUT/$role.log" 2>&1 &
  echo $! >>"$STATE/$role.pids"
}

start-member() {
  [[ -d $STATE/member ]] || "$BIN/rootcast" member bootstrap --cluster "$CONFIG/cluster.toml" --name "$host_name" --data-dir "$STATE/member"
  : >"$STATE/member.pids"
  start-node member "$host_name" member run --data-dir "$STATE/member" "$@"
}

start-brokers() {
  local credentials index
  truncate --size 0 "$STATE"/{relay,leaves}.pids
  for credentials in "$CONFIG/credentials/$host_name"-*.pem; do
    index=${credentials##*-} index=${index%.pem}
    if ((index == 0)); then
      start-node relay "$host_name-0" broker --socket "$STATE/relay.sock" "$@"
    else
      start-node leaves "$host_name-$index" broker --socket "$STATE/leaf-$index.sock" "$@"
    fi
  done
}

generate() {
  echo "$2" >"$OUTPUT/generator-index"
  "$BIN/rootcast-bench" run --endpoints "$STATE/leaf-*[0-9].sock" --output-summary "$OUTPUT/$1.bin" \
    --generator-index "$2" --generator-count "$3" "${@:4}" >"$OUTPUT/$1.log" 2>&1
}

stop() {
  local pid_file=$STATE/$1.pids pid
  [[ -s $pid_file ]] || return 0
  xargs kill -s "${2:-TERM}" <"$pid_file" 2>/dev/null || true
  # A zombie's sockets stay open until its last thread has exited.
  while read -r pid; do
    while compgen -G "/proc/$pid/task/*/fd/*" >/dev/null; do sleep 0.02; done
  done <"$pid_file"
  : >"$pid_file"
}

sample() {
  # A member has few sockets, and its histograms show the slowest requests. A broker's machine records only its links to the members.
  local role arguments=(-sockets "dport = :$member_port" -node-interval 1s)
  [[ ! -d $STATE/member ]] || arguments=(-sockets "sport = :$member_port or dport = :$member_port" -node-interval 500ms -buckets)
  for role in "${!metrics_ports[@]}"; do
    [[ ! -f $STATE/$role.pids ]] || arguments+=(-metrics "$role=$profile_host:${metrics_ports[$role]}")
  done
  exec "$BIN/sample" "${arguments[@]}" "${@:2}" -role "member=^$BIN/rootcast member run .*--name $host_name " \
    -role "relay=^$BIN/rootcast broker .*--name $host_name-0 " -role "leaves=^$BIN/rootcast broker .*--name $host_name-" \
    -role "ranks=^$BIN/rootcast-bench serve-ranks" -role "generator=^$BIN/(rootcast-bench|hops|durability) " >"$OUTPUT/$1.samples.gz"
}

profile() {
  local role
  for role in "${!metrics_ports[@]}"; do
    [[ ! -s $STATE/$role.pids ]] || curl --silent --fail --noproxy '*' --output "$OUTPUT/$1-$role.pprof" \
      "http://$profile_host:$((metrics_ports[$role] + 1))/debug/pprof/profile?seconds=$2" &
  done
  wait
}

case "${1:-}" in
  prepare) "$@" ;;
  start-member | start-brokers | generate | stop | sample | profile) mkdir -p "$STATE" "$OUTPUT"; "$@" ;;
  *) echo "unknown step '${1:-}': the first lines of $0 list the steps" >&2; exit 2 ;;
esac
