#!/usr/bin/env bash
# Prints this machine's counters every 2 s, until it is killed. CPU times are in clock ticks and sizes in bytes.
set -euo pipefail
if [ $# -ne 2 ]; then
  echo "usage: $0 DATA_DIRECTORY LOG_DIRECTORY" >&2
  exit 2
fi
data_directory=$1 log_directory=$2
get_process_ticks() { awk '{ printf "%.0f", $14 + $15 }' "/proc/$(cat "$log_directory/$1.pid")/stat" 2>/dev/null || echo 0; }

echo time user nice system idle iowait steal node router anonymous_memory disk_used disk_read disk_written network_sent
while true; do
  echo "$(date +%s)" \
    "$(awk '/^cpu / { printf "%.0f %.0f %.0f %.0f %.0f %.0f", $2, $3, $4 + $7 + $8, $5, $6, $9 }' /proc/stat)" \
    "$(get_process_ticks node)" "$(get_process_ticks router)" \
    "$(awk '/^AnonPages/ { printf "%.0f", $2 * 1024 }' /proc/meminfo)" \
    "$(df -B1 --output=used "$data_directory" | tail -1)" \
    "$(awk '/^pgpg(in|out) / { printf "%.0f ", $2 * 1024 }' /proc/vmstat)" \
    "$(awk '/:/ && !/ lo:/ { sub(/.*:/, ""); if ($9 > sent) sent = $9 } END { printf "%.0f", sent }' /proc/net/dev)"
  sleep 2
done
