#!/bin/sh
# Installs OpenSearch, with its Lucene and a JDK, from conda-forge. Requires micromamba.
set -eu

if [ $# -ne 1 ]; then
	echo "usage: $0 PREFIX" >&2
	exit 2
fi
# The nodes run as another user if this one is root.
umask 022
micromamba create --yes --quiet --prefix "$1" --override-channels --channel conda-forge opensearch=3.5.0
# The package lacks this directory, without which a node does not start.
mkdir -p "$1/libexec/opensearch/plugins"
