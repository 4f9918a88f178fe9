#!/bin/sh
# Runs one rank under the example scheduler.
# Usage: rootcast lease run -- rank.sh PREFIX RANK PROGRAM...
set -eu
prefix=$1 rank=$2
shift 2
# In this order, "running" without "alive" can only mean that the rank has ended without success.
rootcast put "${prefix}alive/$rank" '' --lease "$ROOTCAST_LEASE" >/dev/null
rootcast put "${prefix}state/$rank" running >/dev/null
"$@"
rootcast put "${prefix}state/$rank" finished >/dev/null
