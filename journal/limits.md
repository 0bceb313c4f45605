# Limits that no fix can remove

The README lists these apart from the known issues. Each follows from what a node can know, or from a finite resource.

| Limit | Why no fix exists | What narrows it |
| --- | --- | --- |
| A cut-off member keeps a revoked gate open | It cannot tell a revocation that it has missed from an outage in which nothing happened. Gates that close on silence would stop every job in each outage | The command lists the member as ejected and exits with 3. The member closes the gate once it reaches any neighbour |
| Corruption below the file system is missed between two checks | It changes no metadata, so only hashing finds it. Hashing 40 GB at each `wait` would delay every job by the time of a full read, and the bytes could still change after that | A re-hash follows each restart, and jobs wait for it after a reboot. `verify` can run from a timer |
| A re-hash can read cached pages on ZFS, and mapped pages on ext4 with `data=journal` before Linux 6.1 or on a full disk | No unprivileged call reads the disk behind the cache of ZFS. Earlier kernels do not report that a file's direct reads are buffered, and a copy needs space | Otherwise a mapped file is [replaced with a copy](bugs/restart-trusts-mapped-pages.md). ZFS has checksums of its own |
| On stdin, a crashed producer looks like an end | A pipe carries no exit code | `-- COMMAND` sees the exit code, and the packaged unit uses it |
| A filter's output after its source has crashed is part of the stream | The members may confirm those bytes before the pipeline's exit code exists | A resume with an overlapping `--input-offset` compares them, and refuses other input |
| `wait` outlasts a sender that is stopped, killed or cut off | The member cannot tell that from a pause, and the same command resumes the push | A sender that fails announces it. `--timeout` bounds the wait |
| A wiped majority with a sender without state binds a label again | While every holder is silent, every message is one that a new fleet would send too | The sender waits `--eject-after` for a holder. A holder that returns spreads its revocations, and the gates close. `wait --checksum` is right throughout |
| `--force-roster` loses what only the lost members held | The operator declares those members gone | Without the option, the command refuses |
| An absent stream member has a gap; a stopped reader loses what another marked as read | Spools are finite, so the alternative is to stop the stream for everybody, without a bound | The report lists the member under `joined_late`, and the reader fails at the gap. `--max-ejected 0` chooses the stop |
| A command waits without a majority; a stream waits beyond `--max-ejected` | Two minorities could otherwise decide differently | `--deadline` bounds the wait, and `status` names its cause |
| Any holder of `receiver.key` can forge a confirmation | All receivers share that key. A key for each host would be a new feature | Data and decisions are signed with the sender's key, which receivers lack |
| 40 GB to 5,000 servers in 15 minutes is not measured | It takes that many machines. It remains a missed requirement | docs/benchmarks.md has the largest measured runs and the simulations |
