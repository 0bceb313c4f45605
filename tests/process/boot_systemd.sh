#!/bin/bash
# Usage: boot_systemd.sh ROOT_DIRECTORY CGROUP_DIRECTORY
# Runs systemd on ROOT_DIRECTORY, with this machine's /usr mounted read-only and ROOT_DIRECTORY/local as /usr/local.
# Start it as the first process of new PID, mount, network, UTS, IPC and cgroup namespaces, in CGROUP_DIRECTORY.
# systemd reads units only from ROOT_DIRECTORY/etc/systemd/system, so none of this machine's units starts.
set -euo pipefail
(($$ == 1))

mount --bind "$1" "$1"
cd "$1"
mkdir -p usr proc sys dev run tmp var/tmp var/log var/lib old_root
ln --symbolic usr/bin usr/sbin usr/lib usr/lib64 .
mount --bind --read-only /usr usr
mount --bind local usr/local
mount --types proc proc proc
mount --bind --read-only proc/sys proc/sys
mount --types sysfs --read-only sysfs sys
mount --bind "$2" sys/fs/cgroup
mount --types tmpfs --options mode=755 none dev
cp --archive /dev/{null,zero,full,random,urandom,tty} dev
mkdir dev/pts dev/shm
mount --types devpts none dev/pts
ln --symbolic pts/ptmx dev/ptmx
ip link set lo up
pivot_root . old_root
umount --lazy /old_root
exec env --ignore-environment container=other SYSTEMD_UNIT_PATH=/etc/systemd/system SYSTEMD_GENERATOR_PATH=/old_root \
  /lib/systemd/systemd --unit=multi-user.target --log-target=null
