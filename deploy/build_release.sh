#!/usr/bin/env bash
# Writes genswitch-VERSION-linux-ARCH.tar.gz for each architecture, and SHA256SUMS. The same commit
# and Go version give the same bytes. Requires GNU tar.
set -euo pipefail
if [ $# -lt 2 ] || [[ ! $1 =~ ^[A-Za-z0-9][A-Za-z0-9.+_-]*$ ]]; then
  echo "usage: $0 VERSION OUTPUT_DIRECTORY [ARCH...]  (default: amd64 arm64)" >&2
  exit 2
fi
version=$1
output_directory=$(mkdir -p "$2" && cd "$2" && pwd)
shift 2
[ $# -gt 0 ] || set -- amd64 arm64
cd "$(dirname "$0")/.."
modification_time=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

archives=()
for architecture in "$@"; do
  name=genswitch-$version-linux-$architecture
  mkdir -p "$staging_directory/$name/deploy"
  CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -trimpath \
    -ldflags "-X $(go list -m)/internal/cli.releaseVersion=$version" -o "$staging_directory/$name/genswitch" ./cmd/genswitch
  cp -R README.md CHANGELOG.md LICENSE docs examples journal "$staging_directory/$name"
  cp -R deploy/{grafana,haproxy,helm,prometheus,systemd} "$staging_directory/$name/deploy"
  cp --parents benchmarks/README.md {benchmarks,checks}/*/README.md internal/testing/chaos/README.md "$staging_directory/$name"
  tar -C "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner --mode=u+rw,go=rX --mtime="@$modification_time" -cf - "$name" |
    gzip -n >"$output_directory/$name.tar.gz"
  archives+=("$name.tar.gz")
done
cd "$output_directory"
sha256sum "${archives[@]}" | tee SHA256SUMS
