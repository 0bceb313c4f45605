# Running a Debian 12 build on glibc 2.28

The tarball did not start on RHEL 8 or 9: the program and its libraries need symbols of a newer glibc and of GCC 12's libstdc++.
It has to be built on a plain Debian 12, and it resolves host and group names, which fleets keep in LDAP or SSSD.

| Option | Result |
| --- | --- |
| Build against an old sysroot | Not tried. Debian has none, and each of the program's 20 or so libraries would have to be rebuilt |
| Link statically | Not tried. A static glibc cannot safely load another release's name service modules |
| Rewrite the libraries' symbol versions, and supply the missing functions | Not tried. Each new dependency could need another replacement |
| Always use a bundled glibc | A newer host's name service modules may need a newer glibc, and their names would then not resolve |
| Use the bundled glibc only where the host's is older | Chosen |

The launcher is a program, because dash drops variables such as `BASH_FUNC_module%%`, which jobs under `treecast wait` inherit.
It gives the library path to the loader as an option, so hooks and jobs keep the host's libraries. Under the loader, `/proc/self/exe`
names the loader, which `demo` has to allow for. In a root with glibc 2.28, a push resolved its roster through a test
module that was linked against that glibc and its libpthread.

On a processor without AES-NI, IPsec-MB has no code path, and the program aborted. OpenSSL, which other architectures already used, is now
selected at run time. The first test under `qemu-x86_64` failed for another reason: QEMU refuses socket options that it cannot translate.
