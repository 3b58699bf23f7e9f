# shellcheck shell=bash
# Ports and functions that the other scripts share.
: "${NODE_PORT:=7710}" "${ROUTER_PORT:=7700}" "${MONITOR_PORT:=7720}" "${GENERATOR_PORT:=7730}" "${ROUTERS_PER_MACHINE:=1}"

format_list() {
  local format=$1 list
  shift
  # shellcheck disable=SC2059
  list=$(printf "$format," "$@")
  echo "${list%,}"
}
format_node_addresses() { format_list "%s:$NODE_PORT" "$@"; }
list_router_ports() { seq "$ROUTER_PORT" $((ROUTER_PORT + ROUTERS_PER_MACHINE - 1)); }
format_router_urls() { for port in $(list_router_ports); do format_list "http://%s:$port" "$@"; done | paste -sd,; }

# Sets binary, credentials, hosts, flags and GENSWITCH_TOKEN from "BINARY CREDENTIALS HOST... [-- FLAG...]".
read_client_arguments() {
  binary=$1 credentials=$2 hosts=()
  shift 2
  while [ $# -gt 0 ] && [ "$1" != -- ]; do
    hosts+=("$1")
    shift
  done
  flags=("${@:2}")
  GENSWITCH_TOKEN=$(cat "$credentials/admin-token")
  export GENSWITCH_TOKEN
}

# Takes "BINARY LISTEN_HOST LOG_DIRECTORY [FLAG...]". A monitor that is already running keeps its port, and the new one exits.
start_monitor() {
  nohup "$1" bench monitor --listen "$2:$MONITOR_PORT" "${@:4}" >>"$3/monitor.log" 2>&1 &
  echo $! >>"$3/monitor.pid"
}
