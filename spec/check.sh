#!/usr/bin/env bash
# Checks a model exhaustively.   check.sh MODEL holds|fails [-DNAME[=VALUE]...]
set -euo pipefail
model=$(realpath "$(dirname "$0")/$1.pml")
expected=$2
shift 2
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
spin "$@" -a "$model"
cc -O2 -w -DSAFETY -DNOFAIR -o pan pan.c
./pan -m100000 -w24 -n | tee result
if [[ $expected == holds ]]; then
  grep -q 'errors: 0' result && ! grep -qE 'too small|not completed' result
else
  grep -q 'pan:1: assertion violated' result
fi
