#!/usr/bin/env bash
# Starts a node, its routers and a monitor in the background. Run it on each machine, and again after a crash.
set -euo pipefail
if [ $# -lt 6 ]; then
  echo "usage: $0 BINARY CREDENTIALS DATA_DIRECTORY LOG_DIRECTORY THIS_HOST JOIN_HOST..." >&2
  exit 2
fi
binary=$1 credentials=$2 data_directory=$3 log_directory=$4 host=$5
shift 5
source "$(dirname "$0")/addresses.sh"
listen_host=${LISTEN_HOST:-$host}
join=$(format_node_addresses "$@")
mkdir -p "$(dirname "$data_directory")" "$log_directory"

nohup "$binary" node --data-dir "$data_directory" --listen "$listen_host:$NODE_PORT" --advertise "$host:$NODE_PORT" \
  --zone "${ZONE:-}" ${NODE_PPROF_ADDRESS:+"--pprof-listen=$NODE_PPROF_ADDRESS"} ${NODE_METRICS_ADDRESS:+"--metrics-listen=$NODE_METRICS_ADDRESS"} \
  --join "$join" --credentials "$credentials" >>"$log_directory/node.log" 2>&1 &
echo $! >"$log_directory/node.pid"
pprof_address=${ROUTER_PPROF_ADDRESS:-}
for port in $(list_router_ports); do
  nohup "$binary" router --listen "$listen_host:$port" --allow-plain-http ${pprof_address:+"--pprof-listen=$pprof_address"} \
    --join "$join" --credentials "$credentials" >>"$log_directory/router.log" 2>&1 &
  echo $!
  pprof_address=
done >"$log_directory/router.pid"
start_monitor "$binary" "$listen_host" "$log_directory" --probe-dir "$(dirname "$data_directory")" \
  --node-pid-file "$log_directory/node.pid" --router-pid-file "$log_directory/router.pid" --node-data-dir "$data_directory" \
  --log-file "$log_directory/node.log" --log-file "$log_directory/router.log" --node-metrics "${NODE_METRICS_ADDRESS:-}" \
  --node-pprof "${NODE_PPROF_ADDRESS:-}" --router-pprof "${ROUTER_PPROF_ADDRESS:-}" --peer "${PEER_HOST:+$PEER_HOST:$MONITOR_PORT}"
