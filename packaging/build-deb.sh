#!/bin/bash
# Usage: build-deb.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# Packages a finished build as OUTPUT_DIRECTORY/treecast_VERSION_ARCHITECTURE.deb. Does not need root.
set -euo pipefail
umask 022

TREECAST_BUILD_DIRECTORY=$(realpath "$1")
export TREECAST_BUILD_DIRECTORY
mkdir -p "$2"
output_directory=$(realpath "$2")
work_directory=$(mktemp --directory --tmpdir="$output_directory")
trap 'rm -rf "$work_directory"' EXIT

cp --recursive "$(dirname "$0")" "$work_directory/source"
cd "$work_directory/source"
version=$("$TREECAST_BUILD_DIRECTORY/treecast" --version | cut --delimiter ' ' --fields 2)
cat >debian/changelog <<END
treecast ($version) unstable; urgency=medium

  * Release $version.

 -- $(sed --quiet 's/^Maintainer: //p' debian/control)  $(date --rfc-email)
END

DEB_RULES_REQUIRES_ROOT=no debian/rules binary >/dev/null
mv ../treecast_*.deb "$output_directory"
echo "$2/treecast_${version}_$(dpkg --print-architecture).deb"
