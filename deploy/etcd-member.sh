#!/usr/bin/env bash
# Runs one member of an etcd cluster. Clients use port 2379 of every host.
set -euo pipefail
[ $# -ge 3 ] || { echo "usage: $0 DIR THIS_HOST ALL_HOSTS..." >&2; exit 2; }
dir=$1 self=$2
shift 2
members=$(for host; do printf '%s=http://%s:2380,' "$host" "$host"; done)
exec etcd --name "$self" --data-dir "$dir" --initial-cluster "${members%,}" \
  --auto-compaction-retention 1h \
  --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://$self:2379" \
  --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls "http://$self:2380"
