#!/bin/bash
# Usage: build-tarball.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# Writes the relocatable tree OUTPUT_DIRECTORY/treecast and its archive treecast-VERSION-linux-ARCHITECTURE.tar.gz.
set -euo pipefail
umask 022

build_directory=$1
output_directory=${2:?}
prefix=$output_directory/treecast
# The C library and the dependencies of dpkg and apt, which every Debian 12 system has.
system_library_pattern='^lib(c|m|gcc_s|stdc\+\+|systemd|cap|gcrypt|gpg-error|lz4|lzma|z|zstd)\.so'

rm -rf "$prefix"
cmake --install "$build_directory" --prefix "$prefix" --component program --strip >/dev/null
cmake --install "$build_directory" --prefix "$prefix" --component service >/dev/null
install -D --mode 644 --target-directory "$prefix/etc/treecast" "$(dirname "$0")/treecast.toml"
install --mode 644 "$(dirname "$0")/../LICENSE" "$prefix/share/doc/treecast"

ldd "$build_directory/treecast" | awk '$2 == "=>" { print $1, $3 }' | while read -r soname library_path; do
  [[ $soname =~ $system_library_pattern ]] && continue
  install -D --mode 644 "$library_path" "$prefix/lib/treecast/$soname"
  package=$(dpkg-query --search "*${library_path#/usr}" | cut --delimiter : --fields 1)
  install -D --mode 644 "/usr/share/doc/$package/copyright" "$prefix/share/doc/treecast/licenses/$package"
done

version=$("$prefix/bin/treecast" --version)
archive=$output_directory/${version/ /-}-linux-$(uname --machine).tar.gz
tar --create --gzip --file "$archive" --owner 0 --group 0 --sort name --directory "$output_directory" treecast
echo "$archive"
