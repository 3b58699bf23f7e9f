#!/bin/sh
# Builds the real-text corpus from the Debian 12 packages in packages.txt, without installing them.
# Requires apt-get with current package lists, dpkg-deb and Python 3.10.
set -eu

if [ $# -ne 1 ]; then
	echo "usage: $0 OUTPUT_FILE" >&2
	exit 2
fi
script_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
trap 'exit 1' INT TERM

mkdir "$work_directory/source"
(cd "$work_directory" && xargs apt-get download <"$script_directory/packages.txt")
for archive in "$work_directory"/*.deb; do
	dpkg-deb --extract "$archive" "$work_directory/source/$(dpkg-deb --field "$archive" Package)"
	rm "$archive"
done
python3 "$script_directory/build_corpus.py" "$work_directory/source" "$1"
