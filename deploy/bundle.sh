#!/usr/bin/env bash
# Copies programs with their shared libraries, for machines of the same system that lack the packages.
# Run them there with DIR/bin on PATH and DIR/lib on LD_LIBRARY_PATH.
set -euo pipefail
[ $# -ge 2 ] || { echo "usage: $0 DIR PROGRAM..." >&2; exit 2; }
dir=$1
shift
mkdir -p "$dir/bin" "$dir/lib"
cp --remove-destination "$@" "$dir/bin"
# The C library must match the machine's own loader.
{ ldd "$@" || true; } | awk '$2 == "=>" && $1 !~ /^lib(c|m|dl|pthread|resolv|rt)\.so/ { print $3 }' |
  sort -u | xargs cp --remove-destination -t "$dir/lib"
# A program looks for its companions in libexec/nightjar of each folder above it.
for program in "$@"; do
  folder=$(realpath "$program")
  [ "$(basename "$folder")" = nightjar ] || continue
  while [ -n "$folder" ] && [ ! -d "$folder/libexec/nightjar" ]; do folder=${folder%/*}; done
  companions=$folder/libexec/nightjar
  [ -d "$companions" ] || continue
  mkdir -p "$dir/libexec/nightjar"
  find "$companions/" -maxdepth 1 -type f -exec cp --remove-destination -t "$dir/libexec/nightjar" {} +
  # In a build, arrow/ links to far more libraries than the Parquet reader needs.
  [ -e "$companions/parquet-reader" ] || continue
  mkdir -p "$dir/libexec/nightjar/arrow"
  ldd "$companions/parquet-reader" | awk '$3 ~ /\/arrow\// { print $3 }' |
    xargs cp --remove-destination -t "$dir/libexec/nightjar/arrow"
done
