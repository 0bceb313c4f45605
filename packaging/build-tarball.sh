#!/bin/bash
# Usage: build-tarball.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# Writes the relocatable tree OUTPUT_DIRECTORY/treecast and its archive treecast-VERSION-linux-ARCHITECTURE.tar.gz.
set -euo pipefail
umask 022

build_directory=$1
output_directory=${2:?}
prefix=$output_directory/treecast
library_directory=$prefix/lib/treecast

rm -rf "$prefix"
cmake --install "$build_directory" --prefix "$prefix" --component program --strip >/dev/null
cmake --install "$build_directory" --prefix "$prefix" --component service >/dev/null
install -D --mode 644 --target-directory "$prefix/etc/treecast" "$(dirname "$0")/treecast.toml"
install --mode 644 "$(dirname "$0")/../LICENSE" "$prefix/share/doc/treecast"

mkdir "$prefix/libexec"
mv "$prefix/bin/treecast" "$prefix/libexec"
install --strip "$build_directory/packaging/launcher" "$prefix/bin/treecast"

bundle_library() {
  local package destination=$library_directory
  package=$(dpkg-query --search "*${1#/usr}" | cut --delimiter : --fields 1)
  [[ $package != libc6 ]] || destination+=/glibc
  install -D --mode 644 --target-directory "$destination" "$1"
  install -D --mode 644 "/usr/share/doc/$package/copyright" "$prefix/share/doc/treecast/licenses/$package"
}

dependencies=$(ldd "$build_directory/treecast")
for library_path in $(awk '$2 == "=>" { print $3 }' <<<"$dependencies"); do
  bundle_library "$library_path"
done
# The host's name service modules may need these parts of glibc, which cannot be mixed with another release's.
glibc_directory=$(dirname "$(awk '$1 == "libc.so.6" { print $3 }' <<<"$dependencies")")
for name in libdl.so.2 libnss_compat.so.2 libpthread.so.0 libresolv.so.2 librt.so.1 libutil.so.1; do
  bundle_library "$glibc_directory/$name"
done
# The dynamic loader's file name becomes the process name.
install "$(awk '$1 ~ /^\// { print $1 }' <<<"$dependencies")" "$library_directory/glibc/treecast"
install --mode 644 --target-directory "$prefix/share/doc/treecast/licenses" /usr/share/common-licenses/{GPL-3,LGPL-2.1,LGPL-3}

version=$("$prefix/bin/treecast" --version)
archive=$output_directory/${version/ /-}-linux-$(uname --machine).tar.gz
tar --create --gzip --file "$archive" --owner 0 --group 0 --sort name --directory "$output_directory" treecast
echo "$archive"
