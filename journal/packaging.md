# Packaging

A host should need neither the checkout nor a compiler. `sivf` already depended on glibc alone, so the open questions
were etcd, the layout and the license notices. The alternatives below were rejected by reasoning, not built.

| Question | Choice | Rejected |
|---|---|---|
| etcd | A private copy in `lib/sivf`, found through `/proc/self/exe` behind the link `bin/sivf`. It is 21.5 MB of 39.4 MB of programs. | Depending on `etcd-server`: that package starts its own service, and does not help the tarball. |
| Layout | One relocatable tree. The units name `sivf` without a path, which systemd looks up in `/usr/local/bin` and `/usr/bin`. | A tree and units per format, which doubles what must be tested |
| Builder | `dpkg-deb` and `tar` on that tree | CPack or debhelper: the notices need a script either way. |
| Configuration | A sample to copy, with one table per unit | An active default: a cluster needs three host names, and the sample listens on all interfaces. |
| Notices | Debian's copyright files | A written list, which would become outdated |

The copyright file of `etcd-server` covers only etcd's own source, but Go links statically. The package's `Built-Using`
field names 57 further source packages, so the script downloads the smallest binary package of each and extracts its
copyright file. That includes a few build tools, which is harmless. The result is cached by the checksum of `etcd`.

Each package is 15 MB. In a minimal Debian 12 root file system, the Debian package installs one dependency, and both
formats ran a local cluster and `sivf bench` as the user `sivf`. The units pass `systemd-analyze verify`, and a test forms
a cluster from their `ExecStart` lines and the sample. They have not run under systemd itself, so their sandbox
options are untested.
