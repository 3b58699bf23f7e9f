#!/usr/bin/env bash
# Bootstraps the cluster once every machine has been started, and waits until it is healthy.
# Arguments after "--" go to "genswitch init".
set -euo pipefail
if [ $# -lt 3 ]; then
  echo "usage: $0 BINARY CREDENTIALS HOST... [-- INIT_FLAG...]" >&2
  exit 2
fi
source "$(dirname "$0")/addresses.sh"
read_client_arguments "$@"

"$binary" init --join "$(format_node_addresses "${hosts[@]}")" --credentials "$credentials" "${flags[@]}"
for _ in $(seq 60); do
  if "$binary" cluster --check --url "$(format_router_urls "${hosts[@]}")" >/dev/null; then exit 0; fi
  sleep 1
done
exit 1
