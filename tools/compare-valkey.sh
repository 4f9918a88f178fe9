#!/usr/bin/env bash
# Compares pipelined GET through a broker's Redis gateway with Valkey. Both use a Unix socket, and they take turns.
# Needs rootcast, valkey-server, valkey-cli and valkey-benchmark in PATH. See docs/redis.md.
# Usage: compare-valkey.sh [PIPELINE_DEPTH...]
set -euo pipefail
key_count=100000 connection_count=50 run_count=3
directory=$(mktemp -d)
rootcast dev --dir "$directory/dev" --brokers 1 >"$directory/dev.log" &
dev_pid=$!
valkey-server --port 0 --unixsocket "$directory/valkey.sock" --save '' --dir "$directory" >/dev/null &
valkey_pid=$!
trap 'kill "$dev_pid" "$valkey_pid"; wait; rm -r "$directory"' EXIT
until grep -q ^ready "$directory/dev.log"; do kill -0 "$dev_pid"; sleep 0.1; done
declare -A sockets=([rootcast]="$directory/dev/broker1.resp.sock" [valkey]="$directory/valkey.sock")
declare -A pids=([rootcast]=$(grep '"pid"' "$directory/dev/dev.json" | tail -n 1 | tr -dc 0-9) [valkey]=$valkey_pid)

read_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }

# Every key that valkey-benchmark reads gets a distinct 64-byte value. Reading them back checks them, and fills the cache.
for server in rootcast valkey; do
  awk -v count=$key_count 'BEGIN { for (i = 0; i < count; i++) printf "*3\r\n$3\r\nSET\r\n$16\r\nkey:%012d\r\n$64\r\n%064d\r\n", i, i }' |
    valkey-cli -s "${sockets[$server]}" --pipe >/dev/null
  seq -f key:%012g 0 $((key_count - 1)) | xargs -n 5000 valkey-cli -s "${sockets[$server]}" MGET |
    cmp - <(seq -f %064g 0 $((key_count - 1)))
done

echo "server pipeline_depth gets_per_second p50_ms p99_ms server_cpu_ns_per_get"
for depth in "${@:-16}"; do
  request_count=$((depth < 16 ? 200000 : 2500000))
  for _ in $(seq "$run_count"); do
    for server in rootcast valkey; do
      start_ticks=$(read_cpu_ticks "${pids[$server]}")
      result=$(valkey-benchmark -s "${sockets[$server]}" -t get -r $key_count -n $request_count \
        -c "$connection_count" -P "$depth" --csv 2>/dev/null | tail -n 1 | tr -d '"')
      IFS=, read -r _ rate _ _ p50 _ p99 _ <<<"$result"
      cpu_ns=$((($(read_cpu_ticks "${pids[$server]}") - start_ticks) * (1000000000 / $(getconf CLK_TCK)) / request_count))
      echo "$server $depth ${rate%.*} $p50 $p99 $cpu_ns"
    done
  done
done
