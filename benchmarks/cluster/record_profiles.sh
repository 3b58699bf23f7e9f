#!/usr/bin/env bash
# Writes consecutive CPU profiles of 10 s to PREFIX-UNIX_TIME.pprof, until the profiled process exits.
set -euo pipefail
if [ $# -ne 2 ]; then
  echo "usage: $0 PPROF_ADDRESS PREFIX" >&2
  exit 2
fi
while true; do
  curl --silent --show-error --fail --retry 3 --retry-connrefused --output "$2-$(date +%s).pprof" "http://$1/debug/pprof/profile?seconds=10"
done
