# Host keys

## The problem

In a trial of 0.4.0, a host that was removed from the roster restarted under a dead member's name, fetched a later dataset, and was reported as
`delivered`. Shutting it out took two edits on every other host. Reports must stay aggregated, so a signature for each claim was ruled out from the start.
The threat model, in `docs/security.md`, was written first.

## Claims and votes

| Option | Size at the sender for 5,000 members | Verdict |
| --- | --- | --- |
| A signature for each member | 340 kB a round | Estimated 3 s a round at 100 packets/s. Used only for receipts, after the verdict |
| An 8-byte MAC for each member | 40 kB a round, for claims and again for votes | Estimated 0.4 s for each of the verdict's three or four rounds. Not built |
| XOR of MACs, at checkpoints that the sender names | 16 bytes for each statement | A heartbeat takes 100 ms for each level, and a member behind every checkpoint can confirm nothing. Not built |
| **XOR of MACs, and the member rounds its own offset** | The same | Built. Everything behind `SummaryVerifier` is unchanged |

- The grid is a power of two, so members with different ideas of the rate still agree. It widens with the lag, and vanishes once neither the sender nor the member advances.
  At first it kept the lag's share then, and 5 of 60 fault seeds with keys hung: a full spool waited for the release of its own last frame.
  A stream's rounded offset is no frame boundary, so the sender rounds it down again, and the member never rounds below the start of a run.
- A member that changes its parent is reported twice for a second. Its MAC would cancel out, so overlapping entries stay apart.
- One wrong MAC voids every sum that contains it. Ending all merging would send an estimated 500 kB a round. A rejection instead walks down the tree, and only the
  forger's ancestors stop merging. A forger that names members all over the roster can still widen that.
- The epoch is not covered, because heads lower it. A head can thus repeat a true claim of this generation after its member has lost the disk.
- Registrations have no MAC, which would have more than doubled their size. Their `first_offset` is repeated in the claim.

## Fetching

- Only the client needs authentication, since data is signed. The token `se` needs no key at the server, so a keyed member is protected at an unkeyed parent.
- Connections were not the only way to data. `ObjectQuery` served a stream's whole log, and a dataset's chunk digests, to anyone with the cluster key.
  And a member served a new version under any roster of its record, the previous one included. Both are closed.
- The group key travels in its own two messages. In an offer it would not fit 576 bytes, and a member of the group opens no connection before it has lost data.

## Cost

`treecast-sim run --receivers 5000 --sites 3 --size 100MB --coalesce 2ms --host-keys 100%`, **simulated**, one seed. The simulator charges no time for cryptography.

| | Without keys | With keys |
| --- | --- | --- |
| Last publication; verdict | 1.96 s; 2.03 s | 2.14 s; 2.42 s |
| The sender exits, with all receipts | 2.2 s | 6.6 s |
| All packets/s at the sender: median; mean; busiest second | 130; 433; 770 | 120; 336; 1,359 |

The roster grows by 160 kB. The busiest second counts every packet, not only reports; which ones make up the increase was not isolated.

Real CPU time for 5,000 keys, on one core: converting them to X25519 0.38 s, key agreement 0.22 s, verifying the receipts 0.38 s, and one pass of MACs 0.2 ms.
The first two would have come on top of the join, so the sender now does them on all cores before its first offer.

Real processes: `python3 -m bench.host_keys --bytes 300000000 --receivers 6`, at `--max-rate 1gbit` on tmpfs and 12 CPUs of a busy machine, alternating. Seconds to the verdict:

| Data path | Without keys | With keys | Medians |
| --- | --- | --- | --- |
| `loopback`, by relay | 2.601, 2.602, 2.649 | 2.606, 2.601, 2.619 | +0.2% |
| `multicast` | 2.761, 2.879, 2.763 | 2.774, 2.752, 2.981 | +0.4%; the worst runs differ by 3.5% |

No byte of a push is encrypted twice. A push that only the CPU limits was not timed.

## Not done

- Majority reads between members, and the samples of clocks and kept logs, have only the cluster key.
- A receipt cannot be merged, so a head that dies just after the verdict takes its subtree's receipts with it.
