#!/bin/bash
# Usage: install-packages.sh LIST_FILE...
# Installs the Debian packages of the lists that are missing. Does nothing if all are present.
# Starts and enables none of their services: the tests run their own instances.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "dpkg-query not found: assuming that the equivalents of the packages in $* are installed" >&2
  exit 0
fi

is_installed() {
  [[ $(dpkg-query --show --showformat='${Status}' "$1" 2>/dev/null) == *"ok installed"* ]]
}

packages=$(sort -u "$@")
missing_packages=()
for package in $packages; do
  if [[ $package == libipsec-mb-dev && $(dpkg --print-architecture) != amd64 ]]; then
    continue
  fi
  if ! is_installed "$package"; then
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

# Debian enables a service when it installs the package of the same name. Services that are installed already are kept.
new_services=()
for package in iperf3 munge prometheus slurmctld slurmd uftp; do
  is_installed "$package" || new_services+=("$package.service")
done
temporary_policy=

clean_up_services() {
  [[ -z $temporary_policy ]] || rm -f "$temporary_policy"
  command -v systemctl >/dev/null || return 0
  for service in "${new_services[@]}"; do
    if systemctl --quiet is-enabled "$service" 2>/dev/null; then
      systemctl --quiet disable "$service"
    fi
  done
}

trap clean_up_services EXIT
if [[ ! -e /usr/sbin/policy-rc.d ]]; then
  temporary_policy=/usr/sbin/policy-rc.d
  printf '#!/bin/sh\nexit 101\n' >"$temporary_policy"
  chmod 755 "$temporary_policy"
fi
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --option DPkg::Lock::Timeout=300)
echo "Installing ${missing_packages[*]}" >&2
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
