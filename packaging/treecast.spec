# Built by build-rpm.sh, which defines package_version and tree.

# The files are installed as they are, in a payload that RPM 4.14 reads.
%global __os_install_post %{nil}
%global _build_id_links none
%global _binary_payload w6.gzdio

Name: treecast
Version: %{package_version}
Release: 1
Summary: Reliable multicast of datasets and streams to server fleets
License: Apache-2.0
# The bundled libraries are private.
AutoReqProv: no
Requires: glibc >= 2.28

%description
One sender pushes a file, a directory or a stream to thousands of servers,
over IP multicast or by relay, and proves that each holds every byte.

%install
mkdir -p "%{buildroot}"
cp -a "%{tree}" "%{buildroot}/usr"
mv "%{buildroot}/usr/etc" "%{buildroot}"

%files
%dir /etc/treecast
%config(noreplace) /etc/treecast/treecast.toml
/usr/bin/treecast
/usr/lib/sysctl.d/*
/usr/lib/systemd/system/*
/usr/lib/sysusers.d/*
/usr/lib/treecast
/usr/libexec/treecast
/usr/share/bash-completion/completions/treecast
/usr/share/doc/treecast
/usr/share/man/man1/*
/usr/share/treecast

# The receiver needs a key, so no unit is enabled.
%post
if command -v systemd-sysusers >/dev/null; then systemd-sysusers treecast.conf; fi
if [ -d /run/systemd/system ]; then systemctl daemon-reload || :; fi

%preun
if [ "$1" -eq 0 ] && [ -d /run/systemd/system ]; then
  systemctl disable --now treecast.service treecast-monitor.service || :
  systemctl stop 'treecast-*@*' || :
fi

# An upgrade restarts a running receiver and monitor, and never interrupts a send.
%postun
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload || :
  [ "$1" -eq 0 ] || systemctl try-restart treecast.service treecast-monitor.service || :
fi
