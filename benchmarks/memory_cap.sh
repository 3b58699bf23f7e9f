#!/bin/sh
# Runs `genswitch bench` with the cluster in a memory cgroup. Once the traffic starts, the cgroup's
# limit follows the cluster's anonymous memory, plus a sixth of what its files then take. Requires root.
set -eu

if [ $# -lt 2 ]; then
	echo "usage: $0 BINARY rebuild [OPTIONS]" >&2
	exit 2
fi
binary=$(realpath "$1")
shift
if [ -e /sys/fs/cgroup/memory/memory.limit_in_bytes ]; then
	cgroup=/sys/fs/cgroup/memory/genswitch-$$ limit_file=memory.limit_in_bytes anonymous_counter=total_rss
else
	cgroup=/sys/fs/cgroup/genswitch-$$ limit_file=memory.max anonymous_counter=anon
fi
directory=$(mktemp -d)
mkdir "$cgroup"
trap 'rm -rf "$directory"; rmdir "$cgroup"' EXIT
if [ ! -e "$cgroup/$limit_file" ]; then
	echo "$cgroup has no $limit_file: expected a cgroup with the memory controller" >&2
	exit 1
fi

# The load generator stays outside the cgroup.
printf '#!/bin/sh\necho $$ > %s/cgroup.procs && exec %s "$@"\n' "$cgroup" "$binary" > "$directory/genswitch"
chmod +x "$directory/genswitch"

maintain_limit() {
	file_bytes=$(du -sb "$directory"/genswitch-*/cluster 2> /dev/null | cut -f1)
	echo "Page cache limit: $((file_bytes / 6000000)) MB, for $((file_bytes / 1000000)) MB of files"
	while [ -d "$directory" ]; do
		anonymous_bytes=$(awk -v name=$anonymous_counter '$1 == name { print $2 }' "$cgroup/memory.stat")
		# Version 1 refuses a limit if it cannot reclaim the excess at once.
		echo $((anonymous_bytes + file_bytes / 6)) > "$cgroup/$limit_file" || true
		sleep 0.5
	done 2> /dev/null
}

mkfifo "$directory/progress"
while IFS= read -r line; do
	printf '%s\n' "$line"
	case $line in *"Starting traffic"*) maintain_limit & ;; esac
done < "$directory/progress" >&2 &
"$binary" bench "$@" --binary "$directory/genswitch" --temp-dir "$directory" 2> "$directory/progress"
wait
