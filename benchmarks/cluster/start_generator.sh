#!/usr/bin/env bash
# Starts a load generator, for one run, and a monitor in the background. Run it on each client machine.
set -euo pipefail
if [ $# -ne 4 ]; then
  echo "usage: $0 BINARY CREDENTIALS LOG_DIRECTORY THIS_HOST" >&2
  exit 2
fi
binary=$1 credentials=$2 log_directory=$3 listen_host=${LISTEN_HOST:-$4}
source "$(dirname "$0")/addresses.sh"
mkdir -p "$log_directory"

GENSWITCH_TOKEN=$(cat "$credentials/admin-token") nohup "$binary" bench generator --listen "$listen_host:$GENERATOR_PORT" >>"$log_directory/generator.log" 2>&1 &
echo $! >"$log_directory/generator.pid"
start_monitor "$binary" "$listen_host" "$log_directory"
