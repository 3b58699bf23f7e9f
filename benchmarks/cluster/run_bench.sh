#!/usr/bin/env bash
# Runs a subcommand of "genswitch bench" against the routers of the given machines.
set -euo pipefail
if [ $# -lt 5 ]; then
  echo "usage: $0 BINARY CREDENTIALS HOST... -- SUBCOMMAND [FLAG...]" >&2
  exit 2
fi
source "$(dirname "$0")/addresses.sh"
read_client_arguments "$@"

exec "$binary" bench "${flags[@]}" --url "$(format_router_urls "${hosts[@]}")"
