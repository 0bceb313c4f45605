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

## Review

A model that had written none of this code read it against the threat model: `crypto/`, `protocol/identity`, both handshakes, the object responder, each reply that the sender counts,
and the signed reports. This section is model-written. The findings come from reading; no attack was run, and each fix has a test of its guard.

| Finding | Result |
| --- | --- |
| **A removed host could decrypt a stream's later bytes.** The key of an `ObjectQuery` depends only on what the query names, and the cookie travelled in the clear. The host could put known bytes into a member's buffer with a data packet under the cluster key, query them in another's name to learn the key stream, and query again once the real bytes had replaced them. The holes of a frame file gave away its key stream in the same way | Fixed twice, since a forged `ExtentReply` can also make an honest node send the query: a query proves the key for its ranges, and a member sends only stored bytes |
| **A forged registration made the report list a keyed member as `joined_late`**, and not as `delivered`. The ledger took the highest `first_offset` from either source | Fixed: only a claim sets it for a keyed member |
| **Majority reads between members have only the cluster key**, so one host can answer for all, and a returning member publishes a revoked or retired version | Open, and documented; see below |
| A member that hears heartbeats skips that read, and heartbeats have only the cluster key too. Replaying a committed announcement has the same effect | The same |
| The threat model omitted forged answers to `inventory` and `doctor`, a forged release point, forged extents that cause a gap, and versions that were pushed before every row had a key | Documented |

Found sound: two rows cannot cancel each other's MACs, because the key derivation includes both Ed25519 keys; a reply's MAC covers the query's token; an impostor's connection fails
for both transports; a group key is bound to its generation; an older roster does not unlock a later version; a report's signature covers its exact bytes.

The two open findings need one fix each, and either alone gains nothing:

| Path | Option | Why it is not built |
| --- | --- | --- |
| The read | A signature of each member | An estimated 170 kB and 2,500 verifications for each reader at 5,000 members |
| The read | Pairwise MACs from a random sample that doubles until most of it has answered | Cheap, exact for small rosters, and the likely design |
| The heartbeats | Always do that read | A member that reaches only its parents could no longer publish |
| The heartbeats | A MAC of the sender in each admission | Admissions could no longer be shared by many members |
| The heartbeats | Heads hash their children's nonces, and the sender signs the root | The likely design. It changes the report tree's timing |

Even with both, whoever can drop packets keeps a revocation from a member that already holds the version. `revoke` reports that member as ejected.

## Not done

- The samples of clocks and kept logs have only the cluster key.
- A receipt cannot be merged, so a head that dies just after the verdict takes its subtree's receipts with it.
