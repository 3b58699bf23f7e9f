# shellcheck shell=bash
# Ports and address lists that the other scripts share.
: "${NODE_PORT:=7710}" "${ROUTER_PORT:=7700}"

format_list() {
  local format=$1 list
  shift
  # shellcheck disable=SC2059
  list=$(printf "$format," "$@")
  echo "${list%,}"
}
format_node_addresses() { format_list "%s:$NODE_PORT" "$@"; }
format_router_urls() { format_list "http://%s:$ROUTER_PORT" "$@"; }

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
