#!/bin/bash
# Runs one job under Slurm: etcd on the first node, and an agent on every node.
#
#   export NIGHTJAR_ALLOW_OPEN_STORE=1
#   sbatch --nodes=20 examples/train.sbatch --data /shared/logs --format criteo --out /shared/model
#
# The arguments are those of `nightjar train`. Every node needs `nightjar` on its PATH, and must see
# the input, --out and the folder from which the job is submitted.
#
#SBATCH --job-name=nightjar
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --no-kill
set -euo pipefail

if [[ -z ${NIGHTJAR_STORE:-}${NIGHTJAR_ALLOW_OPEN_STORE:-} ]]; then
  echo "This starts an etcd without authentication. Allow that with NIGHTJAR_ALLOW_OPEN_STORE=1." >&2
  exit 2
fi

scratch=${TMPDIR:-/tmp}/nightjar-$SLURM_JOB_ID # On each node's own disk.
export NIGHTJAR_SECRET_FILE=$SLURM_SUBMIT_DIR/nightjar-$SLURM_JOB_ID.secret

finish() {
  # SIGINT ends the agents at once; SIGTERM would make them drain.
  scancel --signal=INT "$SLURM_JOB_ID.0" || true
  wait "${agents:-}" || true
  [[ -z ${etcd:-} ]] || kill "$etcd"
  srun --overlap rm -rf "$scratch" "$NIGHTJAR_SECRET_FILE"
}
trap finish EXIT

# This etcd has one member and no authentication. Set NIGHTJAR_STORE to use one that your site runs,
# or NIGHTJAR_ALLOW_OPEN_STORE=1 if you trust all who can reach these nodes.
store=${NIGHTJAR_STORE:-}
if [[ -z $store ]]; then
  port=$((20000 + SLURM_JOB_ID % 5000 * 2))
  store=etcd://$(hostname):$port
  etcd --data-dir "$scratch/etcd" --logger zap --log-level error \
    --listen-client-urls "http://0.0.0.0:$port" --advertise-client-urls "http://$(hostname):$port" \
    --listen-peer-urls "http://127.0.0.1:$((port + 1))" &
  etcd=$!
fi
echo "Watch it with: NIGHTJAR_SECRET_FILE=$NIGHTJAR_SECRET_FILE nightjar status --store $store"

# The loss of one node must not end the other nodes' agents.
# shellcheck disable=SC2016
srun --no-kill --kill-on-bad-exit=0 --wait=0 --output="nightjar-%j-%N.log" \
  bash -c 'exec nightjar agent --store "$0" --state "$1/$SLURMD_NODENAME"' "$store" "$scratch" &
agents=$!

nightjar train --store "$store" --agents "$SLURM_JOB_NUM_NODES" "$@"
