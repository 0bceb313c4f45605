#!/bin/bash
# Usage: install-packages.sh LIST_FILE...
# Installs the Debian packages of the lists that are missing. Does nothing if all are present.
# Starts none of their services: the tests run their own instances.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "dpkg-query not found: assuming that the equivalents of the packages in $* are installed" >&2
  exit 0
fi

packages=$(sort -u "$@")
missing_packages=()
for package in $packages; do
  if [[ $package == libipsec-mb-dev && $(dpkg --print-architecture) != amd64 ]]; then
    continue
  fi
  if [[ $(dpkg-query --show --showformat='${Status}' "$package" 2>/dev/null) != *"ok installed"* ]]; then
    missing_packages+=("$package")
  fi
done
if ((${#missing_packages[@]} == 0)); then
  exit 0
fi

if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "sudo not found; run as root: apt-get install ${missing_packages[*]}" >&2
    exit 1
  fi
  exec sudo "$0" "$@"
fi

service_policy=/usr/sbin/policy-rc.d
if [[ ! -e $service_policy ]]; then
  trap 'rm -f "$service_policy"' EXIT
  printf '#!/bin/sh\nexit 101\n' >"$service_policy"
  chmod 755 "$service_policy"
fi
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --option DPkg::Lock::Timeout=300)
echo "Installing ${missing_packages[*]}" >&2
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
