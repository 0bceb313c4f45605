# Design review

A model that wrote none of the code read `src/`, `include/` and `sim/`, apart from the in-memory file system and the
status page's scripts. Manual pages are those of man-pages 6.03 and Debian 12's systemd.

## Assumptions

| Document | Checked | Result |
| --- | --- | --- |
| NIST SP 800-38D, section 8 (quoted excerpts) | Repetition of a key and nonce | **Fixed**; see below |
| open(2), fcntl(2) | `O_NONBLOCK` on regular files | **Fixed.** It makes `open` fail on a leased file, as on an NFS or Samba server. The call is now repeated without it |
| open(2) | `O_DIRECT` and `fork` | **Fixed.** Direct writes from private memory must not overlap an embedding application's `fork`. The buffers are now `MADV_DONTFORK` |
| open(2) | `O_DIRECT` alignment, `EINVAL`, the second descriptor | **Fixed.** That descriptor was opened by path, so `doctor`, which unlinks its file first, measured buffered writes |
| sd_notify(3), sd_watchdog_enabled(3) | `READY=1` after binding; keep-alive at a third of the timeout; inheritance | **Fixed.** Hooks inherited `NOTIFY_SOCKET` and the watchdog's variables |
| posix_spawn(3) | A hook's signal state | **Fixed.** It inherited the application's signal mask |
| cpp-httplib, by test | Process-wide effects | **Fixed.** Its server replaced the application's `SIGPIPE` action |
| udp(7) | Errors on unconnected sockets | A comment denied them. The code was right: an error costs one read or one batch |
| sendmmsg(2) | Partial success, the limit on messages | A comment claimed that the error is kept. The code retries from the failed message, as required |
| ip(7), socket(7) | `IP_PMTUDISC_PROBE`, `IP_MULTICAST_ALL`, doubled `SO_RCVBUF`, cumulative `SO_RXQ_OVFL` | No mismatch |
| fsync(2), sync(2), rename(2) | Sync before rename, directory syncs, no write after a failed sync, `syncfs` errors before Linux 5.8 | **Fixed.** Reopened descriptors could miss a write-back error; see `write-back-errors.md` |
| open(2), kernel source | Direct and buffered I/O on one file | Safe as used; see `direct-io.md` |
| accept(2) | `EMFILE` | **Fixed.** The control server retried in every loop turn |
| fallocate(2) | Zero length, `EINTR`, `EOPNOTSUPP` | No mismatch |
| Prometheus text format 0.0.4 | Content type, UTF-8, one group per family, unique label sets | No mismatch; a test runs `promtool check metrics` |

### The size of the session id

Each node seals what it relays, and starts a session every 64 GiB, so the number of sessions grows with the fleet's
total traffic. A key and nonce repeat if two sessions draw the same id and their counter ranges overlap. For n sessions
of m datagrams and ids of b bits, the probability is about n² m / 2^(b + 32). The standard allows 2^-32, or 2.3e-10.

| One year of relay at MTU 1500 (computed) | Sessions | 64 bits | 96 bits |
| --- | --- | --- | --- |
| 1,000 hosts at 100 Mbit/s | 5.7e6 | 1.9e-8 | 4.5e-18 |
| 50,000 hosts at 1 Gbit/s | 2.9e9 | 4.9e-3 | 1.1e-12 |

| Option | Outcome |
| --- | --- |
| Consecutive ids within a process | Rejected: collisions become rarer but longer, and the expected number of repeated nonces is unchanged |
| 96-bit ids and a 12-byte tag | Rejected: it keeps the packet size by weakening authentication |
| 96-bit ids | Chosen. The payload of a 1,500-byte packet falls from 1,424 to 1,420 bytes |

## Design

| Criterion | Finding |
| --- | --- |
| Dependencies point one way | Holds between modules, by their `#include` lines |
| The protocol has no socket, clock, thread or disk | Holds: it includes only `base`, `wire`, fmt and standard containers and algorithms |
| No class owns several of membership, repair, rate control and storage | Holds. `SenderSession`, `MemberSession` and `Fetcher` connect separate classes for them |
| Shared logic | The sender and heads share `ParentRole`. Datasets and streams differ behind `FrameSink`, `SenderSource` and `SendInput` |
| Repeated logic | A clone detector found no C++ copy. Reading found, and these were merged: label validation, the address hash, argument arrays and exit codes, tree removal, file reading, the suppression of unanswered reports, single-value ranges and one constant |
| Dead code | One unused getter was removed. `RangeSet::erase_all` and `get_cached_session_count` are used by tests only |
| Vocabulary | Four identifiers were renamed |
| One packet can be followed to the verdict | It could not; `docs/architecture.md` now lists the steps and their files |

## Defaults

The warnings and caveats of the manual and of `--help` were reread for defaults that give a wrong result, lose data or leak it.

| Caveat | Result |
| --- | --- |
| Every user could read names and chunk digests, whatever the source's modes | **Fixed.** Making the snapshot private was not enough, because other users' `wait` needs it; they get a filtered one |
| The hook's version directory is immutable | **Fixed.** Clean-up could delete it while the hook ran. Versions with queued hooks are not held, or a hung hook would fill the disk |
| Site and rack spellings were compared in ASCII only | **Fixed** with libunistring |
| A label can be reused after a loss of state | Narrowed; see below |
| Streams are readable by all local users | Kept at first; fixed in the third review |
| A user without write access cannot close the gate with `verify` | Kept: the command says so, and otherwise any user could stop all jobs |

### Reuse of a label

| Option | Outcome |
| --- | --- |
| A sender with fresh state ejects nobody | Rejected: the first push to a large fleet always meets a dead member |
| `wait` needs a running receiver, or recent contact | Rejected: the gate must work alone |
| Close the gate as soon as another transfer announces the label | Rejected: resending a version to a longer roster would stop all jobs for the whole push |
| Compare each frame with the kept version's | Chosen. With equal manifests, the conflict used to show only at publication |
| The nightly unit always labels by timestamp | Rejected: jobs could not name tonight's version |
| It labels by date only with state from an earlier day | Chosen |
| Gate on the checksum | Chosen, as `wait --checksum`; only this is free of the exception |

## Second review

Another model that wrote none of the code read the changes to `src/` and `include/` after 9519c1d. The design criteria
still hold, and the directories of `src/storage` now depend on each other one way.

| Checked | Result |
| --- | --- |
| Repair of the current version after a cancelled push | **Fixed.** On a full disk it deleted the cancelled transfer's open log, whose bytes a resumed push then counted as durable |
| Files that are reopened after a failed sync | **Fixed.** A resumed push compared its stored headers with the page cache. Reading missed the same fault in the stream spool, where a rewrite looked sufficient; an injected ext4 error showed it |
| `spooled_offset` after a kill | The manual called it exact. It is a lower bound: recovery raised it after 5 of 80 kills under load. The resume scenario assumed the same, and failed 6 of 40 runs |
| Two write jobs in flight | No fault. Small datasets never fill a batch, so the limit was lowered to 2 chunks for the storage tests and 1,000 simulator seeds. ThreadSanitizer reported nothing for pushes of 150 MB and of 8,000 files |
| syncfs(2), posix_fadvise(2), `u8_casefold` of an empty name | No mismatch |
| IPsec-MB's SHA-NI lanes, which tests skip on a CPU with AVX-512 | Forced on, they agreed with OpenSSL on 20,000 inputs |

## Third review

A third model that wrote none of the code reproduced four known weaknesses through the binary. Each has a test that failed before its fix.

### Access to streams

Under umask 022, an unrelated user read a receiver's spool. Such a user could also create read marks, which let the receiver
delete data that its consumer had not read. The sender's spool and state were already private.

| Option | Outcome |
| --- | --- |
| Follow the umask | Rejected: one umask also governs the records that every user's `wait` needs |
| Copy the mode of the sender's stdin, as for datasets | Rejected: a pipe's mode is always 0600 |
| Only the receiver's user | Rejected: the consumer would need the account that holds the key |
| The receiver's user and group, or all with `--public-streams` | Chosen. One directory's mode covers data and marks, and a refused reader is told the remedy |

### A version that was published before its push was cancelled

A changed byte was still unrepaired after 60 s, beside two intact copies.

| Option | Outcome |
| --- | --- |
| Treat the transfer as concluded wherever its version is kept | Rejected: a cancelled rollback would switch `current` |
| Only where it is current and its label has no conflict | Chosen. Other members still neither fetch nor publish |

With 2, 3 and 5 holders among 24 members, 9 of 10 damaged copies were repaired within 1.5 s. The tenth member found no
holder in 60 s, and its gate stayed closed.

### `wait --checksum` alone

It exited with 1 or 3 because of any failed or ejected transfer. An announcement cannot carry the checksum, because the
sender hashes while it sends. The wait now ends early only if a kept version links the checksum to the transfer's label.

### The nightly unit's first day

Beyond the known delay, the documented remedy did not last: after `send --version DATE`, two more runs of the unit
published two timestamps, and clean-up deleted the dated version.

| Option | Outcome |
| --- | --- |
| Always use the date | Rejected: after a loss of state, an automatic retry could close that day's gate on every host |
| Push a timestamp, then the date if no member had a base | Rejected: two copies and hooks, and absent members may hold the label |
| The set-up sends the first date explicitly, and the unit repeats a date that its state records | Chosen. Only the operator knows that a dataset is new |

### Other caveats

A world-readable key file was accepted silently, and now causes a warning. The set-up copied the source without its
modification times.

## Left

- Neighbours do not repair the current version during an unfinished push. Its gate stays closed.
- If only the timer is enabled, without the first push, the first night's label is a timestamp.
- `Endpoint` serves every data path but lives in `src/fanout`, because it depends on the fan-out client.
