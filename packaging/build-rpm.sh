#!/bin/bash
# Usage: build-rpm.sh TREE OUTPUT_DIRECTORY
# Packages the tree of build-tarball.sh as OUTPUT_DIRECTORY/treecast-VERSION-1.ARCHITECTURE.rpm. Does not need root.
set -euo pipefail
umask 022

work_directory=$(realpath "$(mktemp --directory --tmpdir="$2")")
trap 'rm -rf "$work_directory"' EXIT

version=$("$1/bin/treecast" --version | cut --delimiter ' ' --fields 2)
rpmbuild --quiet -bb --define "_topdir $work_directory" --define "_dbpath $work_directory" \
  --define "package_version $version" --define "tree $(realpath "$1")" "$(dirname "$0")/treecast.spec"
package=$2/treecast-$version-1.$(uname --machine).rpm
mv "$work_directory"/RPMS/*/treecast-*.rpm "$package"
echo "$package"
