#!/usr/bin/env bash
# Runs a subcommand of "genswitch bench" against the routers of the given machines.
# GENERATOR_HOSTS lists the machines that have run start_generator.sh, this one first.
set -euo pipefail
if [ $# -lt 5 ]; then
  echo "usage: $0 BINARY CREDENTIALS HOST... -- SUBCOMMAND [FLAG...]" >&2
  exit 2
fi
source "$(dirname "$0")/addresses.sh"
read_client_arguments "$@"
read -ra generator_hosts <<<"${GENERATOR_HOSTS:-}"
if [ ${#generator_hosts[@]} -gt 1 ]; then
  flags+=(--generators "$(format_list "%s:$GENERATOR_PORT" "${generator_hosts[@]:1}")")
fi
if [ "${flags[0]}" = rebuild ] || [ "${flags[0]}" = script ]; then
  flags+=(--monitors "$(format_list "%s:$MONITOR_PORT" "${hosts[@]}" "${generator_hosts[@]}")")
fi

echo "Starting at Unix time $(date +%s)" >&2
exec "$binary" bench "${flags[@]}" --url "$(format_router_urls "${hosts[@]}")"
