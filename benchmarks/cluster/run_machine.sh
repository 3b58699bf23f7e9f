#!/usr/bin/env bash
# Starts this machine's part of an unattended run in the background. Give every machine the same arguments, except for THIS_HOST.
# The first generator leads: it initializes the cluster, runs "genswitch bench script" with the flags, and writes RESULTS_DIRECTORY.
set -euo pipefail
if [ $# -lt 7 ]; then
  echo "usage: $0 BINARY CREDENTIALS WORK_DIRECTORY RESULTS_DIRECTORY THIS_HOST 'SERVER_HOST...' 'GENERATOR_HOST...' [SCRIPT_FLAG...]" >&2
  exit 2
fi
scripts=$(dirname "$0") binary=$1 credentials=$3/credentials work_directory=$3 results_directory=$4 host=$5 script_flags=("${@:8}")
read -r -d '' -a servers <<<"$6" || true
read -r -d '' -a generators <<<"$7" || true
source "$scripts/addresses.sh"
: "${ZONE_COUNT:=3}" "${DIAGNOSTIC_HOST:=127.0.0.1}" "${DIAGNOSTIC_PORT:=7760}"
log_directory=$work_directory/logs
mkdir -p "$log_directory" "$credentials"
cp -r "$2/." "$credentials"
chmod -R go-rwx "$credentials"

for index in "${!servers[@]}"; do
  if [ "${servers[index]}" = "$host" ]; then
    ZONE=zone$((index % ZONE_COUNT)) PEER_HOST=${servers[(index + 1) % ${#servers[@]}]} NODE_PPROF_ADDRESS=$DIAGNOSTIC_HOST:$DIAGNOSTIC_PORT \
      ROUTER_PPROF_ADDRESS=$DIAGNOSTIC_HOST:$((DIAGNOSTIC_PORT + 1)) NODE_METRICS_ADDRESS=$DIAGNOSTIC_HOST:$((DIAGNOSTIC_PORT + 2)) \
      exec "$scripts/start_machine.sh" "$binary" "$credentials" "$work_directory/node" "$log_directory" "$host" "${servers[@]}"
  fi
done
if [[ " ${generators[*]} " != *" $host "* ]]; then
  echo "$host is neither a server nor a generator" >&2
  exit 2
fi

# Each collection stops all threads, and waits for any whose core the host has taken.
export GOGC=${GENERATOR_GOGC:-2000} GOMEMLIMIT=${GENERATOR_GOMEMLIMIT:-8GiB} TMPDIR=$work_directory
if [ "$host" != "${generators[0]}" ]; then
  exec "$scripts/start_generator.sh" "$binary" "$credentials" "$log_directory" "$host"
fi

lead_run() {
  local other init_flags
  for other in "${servers[@]}" "${generators[@]}"; do
    curl --silent --show-error --fail --noproxy '*' --max-time 10 --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null "http://$other:$MONITOR_PORT/" || return
  done
  read -ra init_flags <<<"${INIT_FLAGS:-}"
  "$scripts/initialize.sh" "$binary" "$credentials" "${servers[@]}" -- "${init_flags[@]}" || return
  GENERATOR_HOSTS="${generators[*]}" "$scripts/run_bench.sh" "$binary" "$credentials" "${servers[@]}" -- \
    script --results-dir "$results_directory" "${script_flags[@]}" >"$results_directory/report.txt" &
  echo $! >"$log_directory/bench.pid"
  wait $!
}
mkdir -p "$results_directory"
start_monitor "$binary" "${LISTEN_HOST:-$host}" "$log_directory"
(
  trap '' HUP
  status=0
  lead_run || status=$?
  echo "Exit code $status"
) </dev/null >"$results_directory/bench.log" 2>&1 &
