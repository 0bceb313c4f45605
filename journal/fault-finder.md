# What the fault finder found

At first, 57 of the first 5,000 seeds failed. Any change to the protocol moves the rare failures to other seeds, so the
table names causes and not seeds.

| Symptom | Cause | Fix |
| --- | --- | --- |
| False publication | A retry saw that a directory existed, and skipped the sync that had failed | Sync the parent of an existing directory that is still empty. Removing the directory after an error would miss a kill |
| False publication | One sink wrote frames, the next failed to sync them, and a third re-verified them from the page cache | A mark file has stored frames written again. Dropping them instead would lose claimed data |
| Stale claims | Reports circulated between a member and a descendant that it used as a parent | Forward children's reports only towards the sender, and never what they say of oneself |
| A stream's release point fell | It was announced before it was durable | Announce the durable one, and store it every 200 ms instead of every second |
| Spool full for ever | A reader resumed above segments that the receiver had fetched again | `--mark-skipped-read`. As the default, a look at the newest data would discard the backlog |
| No verdict | Each 500 ms gap in feedback reset all ejection timers, and a root with 5% loss had such gaps | The timers run backwards during a gap |
| Healthy member ejected | Without the roster it knew no backup for its dead supplier | The sender offers directly to absent members, at most 20 times a second |
| Healthy member ejected | Later members had taken the sender's two spare bindings, and it could bind only to earlier ones | After its parent's failure, a member accepts any neighbour with a path to the sender |
| Healthy member ejected | One late reply raised the failover timeout to 4.7 s, above a stream's 4 s | Bound the round trip's share of it in stripe 0 |
| Healthy member ejected | A parent behind a full queue answered some requests but lost every report | The direct offer says so, and the parent then counts as detached |
| No catch-up | The last intact copy discarded a range after a transient read error | After the verdict, a replica that stalls for 60 s is re-verified, with exponential backoff |
| No verdict | A stream member reopened its spool during read errors and discarded released bytes, and `--max-ejected` was 0 | The same rule applies before the verdict to a member that lacks released bytes |
| No verdict | A reader waited at the end of a segment that recovery deleted and fetched again. It never marked the new file as read, so the spool filled | The mark depends on the segment's name, not its inode |
| Healthy member below the floor | A 3 s window ended just before a stalled path was replaced | A window with a stall lasts at least 7 s |

The missing verdict needed a new kind of fault. While every fault ended within 15 s, a member that was never ejected
simply came back. Reading the code found a similar case: a member that could send but not receive reported for ever.

## Fixes that caused failures

- Once a member stopped reporting to a silent parent, its rate monitor got no samples, and took the gap for a window
  without progress.
- Accepting any attached neighbour for any problem made a member with expired data alternate between parents. Each move
  reset the count of searches that leads to `data_expired`.

## Wrong checks

An ejection was judged when it became durable. A sender that was paused for 8 s after a justified decision then seemed to
eject a healthy member. It is now judged at the decision.

Catch-up was demanded whenever one copy of a dataset was intact. Since the roster is a file of its own, that copy's holder may
have lost it while every other disk was emptied (seed 131557). No node then knows an address, so catch-up is demanded only while
some member has the roster or an undamaged disk. That case is [an open bug](bugs/lost-last-roster-blocks-catch-up.md).

## Speed

libcrypto took 56% of the samples, because every receiver verifies the same signatures. Caching the results within the
simulator cut 100 seeds from 3.7 s to 1.8 s of CPU time (one run each).

The cache wraps one library function. When signatures moved to libsodium, it silently stopped working. Wrapping the new
function cut 500 seeds from 285 s to 137 s of user time (one run each, on a loaded machine).

## Transfers of many windows

A seed's transfer was at most 120 kB, and a receive window is at least 96 runs, so few members ever had a hole to back-fill.
A quarter of the seeds now add a world with 20 s transfers, 504-byte runs and two to six outages of one set of receivers. The
other worlds are unchanged. In seeds 2, 6, ... 98, the worlds with at least one such event were:

| Transfer | Worlds | A live cursor opened | It moved | It merged |
| --- | --- | --- | --- | --- |
| Dataset | 17 | 16 | 6 | 16 |
| Stream | 11 | 8 | 2 | 6 |

With evenly spaced outages, most holes were filled before the next one, and cursors moved in only 4 and 1 worlds.

## Failures after the new control layer, two cursors and take-over

| Symptom | Cause | Fix |
| --- | --- | --- |
| A survivor stalled for 23 s | A search lasted 140 ms plus the round trips of the parent, which had never answered. All live nodes were 150 ms away, so every reply came too late | A search without a good result waits for each candidate as long as its last reply took |
| Healthy member ejected | One late reply of a dead parent stretched each probe round to 470 ms, and each further one restarted the search | Report searches have fixed rounds, and a search survives a change from one fault to another |
| No verdict | An invitation that predated a move to the sender made the member distrust the sender, and return to its dead end | Invitations do not count against the sender |
| No verdict | After a restart, every root fetched from a member that was ahead of the sender. Without a root, the sender had no flow limit to advance | A child that only reports then counts as unlimited |
| A replica never finished | A read error cut the first 5 bytes from a manifest header. The cursor at byte 5 limited what the first cursor loaded, and loaded nothing itself before the manifest | The loader reads a header to its end |
| A stream never resumed | After a power loss, a second segment existed beside a checkpoint of offset 0, which counted as a lost checkpoint | A checkpoint with a signing key is not lost |
| A stream stalled | A late member without frames claims no run id, and a take-over had imported from below its offset | Such a claim matches up to the take-over's offset |
| A damaged version's gate stayed open | The audit at start-up left the current version to its replica, and the next push replaced that replica before it had read the damage | Such an audit is deferred, and runs if the replica closes unfinished |

Two more came from reading the code and from `score`. All figures are simulated.

**Probes at the sender.** A site of 150 out of 450 members returned after its ejection. All its parents counted as slow, and
the number of members that probed the sender doubled with each search. The sender's busiest second had 1,385 packets. With 3
such members it had 256, but in `score` seed 54 the healthy members took 1.65 instead of 1.33 times their bound, because the
sender is the way around a slow parent. With a fixed 64 it has 849, and 805 at 1,200 members (1,271 before).

**Slow paths.** After each move from a slow path, a member tolerated the next one twice as long, up to 30 s. In the case of
`score` seed 14, one stripe ran at 40 kbit/s meanwhile. Means and maxima of eight random seeds of that case:

| Rule | Verdict | Longest stall |
| --- | --- | --- |
| Up to 30 s | 99 s, 109 s | 12.1 s, 19.4 s |
| Up to 4 s (chosen) | 93 s, 110 s | 8.8 s, 12.1 s |
| The same, and the slow parent's whole host is avoided | 86 s, 92 s | 10.6 s, 17.0 s |

The geometric mean of `score` seeds 15 to 114 was 1.110, 1.111 and 1.111. This case still exceeds 10 s in two of eight runs.

## Failing seeds of release 0.3.0

| Seed | Report | Diagnosis |
| --- | --- | --- |
| 4003472 | No verdict | [The only copy of a roster was destroyed](bugs/destroyed-roster-needs-force.md). The wait is right, and the check was wrong |
| 6009161 | Version 0 differs from its source | [The check derived the source from the label](bugs/label-kept-for-other-source.md) |
| 6002196 | A survivor stalls for 12.5 s | [It waited for a majority, and the sender named another cause](bugs/majority-wait-not-reported.md) |
| 6014564, 6018161 | A healthy member is ejected for `--min-rate` | [A new path started too slowly to be measured](bugs/healthy-member-below-floor.md) |
| 9108850 | A member stays on an earlier version | [The sender was cut off at its verdict, and reported a delivery](bugs/delivered-verdict-lost.md) |

## Seeds 11000000 to 11019999

These are the first 20,000 seeds with all faults. Each failure was diagnosed on a commit at which it replays. Seed 10008497 is from an
earlier range.

The range ran once while the fixes landed, and 29 seeds failed. Its first 14,500 seeds ran again on later commits, where three further seeds failed.
All of them pass at af83d33. A fix moves rare failures to other seeds.

| Seeds | Diagnosis |
| --- | --- |
| 10008497, 11000822, 11001297, 11002010, 11005958, 11007070, 11008466, 11009943 | [Members held a restored sender's lost frames beyond a gap](bugs/restored-sender-meets-frames-beyond-gap.md) |
| 11001505, 11003203, 11004435, 11004463, 11007042, 11010821 | [A stream's sender replaced its unreadable generation with a lower one](bugs/lost-generation-fences-own-stream.md) |
| 11003166, 11007041 | [An unreadable vote was never read again](bugs/unreadable-vote-never-read-again.md) |
| 11009763, 11016892 | [Only one member of a forked claim was asked for proof](bugs/fork-of-one-claim-never-proven.md) |
| 11014813, 11016561 | [A member without the roster served a take-over nothing](bugs/lost-roster-blocks-take-over.md) |
| 11009909 | [A take-over took a truncated segment for a timeout](bugs/truncated-segment-blocks-take-over.md) |
| 11018467 | [A transfer record that had become readable was not opened](bugs/readable-record-blocks-take-over.md) |
| 11006677 | [Nothing audited the mark of an unfinished repair](bugs/unfinished-repair-leaves-gate-closed.md) |
| 11000704 | [Clean-up deleted the log of a version whose record was unreadable](bugs/unreadable-record-loses-replacing-log.md) |
| 11005756 | [A member replaced its desired state during a long read error](bugs/long-read-error-erases-retirement.md) |
| 11002639 | [A failed retirement outranked a later push](bugs/failed-retirement-outranks-later-push.md) |
| 11010985 | [`retire` ignored an unfinished push of an earlier key](bugs/retire-misses-unfinished-push-of-earlier-key.md) |
| 11002867 | [A fast clock](bugs/fast-clock-undoes-push-after-wipe.md). After a wipe, no running member knew of a canary from a host whose clock was 50 hours ahead, and it outranked the next push |
| 11001618 | A wrong check. It let a take-over skip a frame only if a reply showed damage, but a fenced member has not verified its frames. The disks now decide |
| 11019462, 11019818 | A wrong check. After three read errors, the receiver replaces the link journal, which closes gates until a `wait` has them re-hashed. The check now requests that re-hash, and demands that the gates open |
| 11008486 | A wrong check. A member without a fault was ahead of a restored sender, which ejected it. It joined the new branch late, and its reader reported the gap, as it must |
| 11010887 | A wrong simulation. A restored sender generated a label again, and did not record the conflict, as the real one does |

The model had demanded only the current version's gate after a key rotation. An audit compares a version with its stored checksum and
needs no key, so every gate must now reopen. The exemption had hidden seed 11000704.

The added kinds of fault had shifted every seed's schedule, so that CI ran none of its earlier ones. `--basic-faults` restores them, and costs 0.79
times as much as all faults (seeds 1 to 100, one run each). In four of six sampled seeds, its faults and commands equal those of 0.3.0. The other
two differ only after replayed datagrams, whose draws depend on the traffic. Adding the new faults from a second generator cost 1.34 times as
much, and ran neither set of schedules unchanged.

## Narrowed exemptions

A model that had not written the exemptions compared each with the case that it was added for.

| Check | It excused | It now excuses |
| --- | --- | --- |
| `ejection`, `fork` | Every `version_conflict` of a healthy member after a sender's restore | One whose disk ends with a frame that the sender's log lacks |
| `reader` | Every later gap or abandoned range of that member | One gap |
| `reader` | Damage after any failed read; any error while a record is unreadable | Damage after a failed read of a segment; an error that names that record |
| `release` | Any start of a take-over up to which no single disk held the whole log | A start just after a frame that no disk has intact |
| `gate` | A closed gate after one failed read of the link journal | After three in a row, at which the receiver replaces it |
| `verdict` | Three holders in any roster | Only a majority |
| `undone`, `missed` | A higher earlier generation after any wipe, even with equal clocks or one state directory | Only with unequal clocks, two state directories, and a wiped holder or `--force-roster` |

## Later runs

All of seeds 11000000 to 11019999 passed with the narrowed exemptions, on the product code of 64d93ce. On 4016297, 3 of the 6,000 seeds that finished
failed. With the fix for the first two, the whole range ran on that commit, and three seeds failed; they are under "Open failures". Two further
seeds are from another range.

| Seeds | Diagnosis |
| --- | --- |
| 11001474, 11003638 | [A discarded chunk was never requested](bugs/failed-chunk-is-never-requested.md) |
| 11002088 | [A bug](bugs/removed-member-keeps-gate-closed.md): a removed member's repair never ends |
| 12001381 | A wrong check. After a read error, a dataset's source releases its log so that the members fetch from each other, and a reload announces that |
| 12001615 | A wrong simulation. A failed start had recorded another transfer of the stream's name, so readers must name theirs, as with `tail --transfer` |

## Open failures

A seed's schedule changes with the code.

| Seed | Commit | Report |
| --- | --- | --- |
| 10007665 | Unknown | Reported as failing before 355d5a2. It passes there, at 2fbb7a2 and at af83d33, and its report was not kept, so it is not diagnosed |
| 11002088 | 4016297 | [A removed member kept a gate closed](bugs/removed-member-keeps-gate-closed.md), which is fixed |
| 11005948 | 65c5f3b | A wrong check, since corrected. A canary failed after its member had stored the verdict, and was then revoked. The member went to the fleet's version, as the manual says, but the model expected the earlier canary. It now counts a failed canary whose verdict was on a disk, and still demands the fleet's version |
| 11014753 | 65c5f3b | [A canary of another transfer is not supplied](bugs/canary-of-another-transfer-is-not-supplied.md) if that transfer has no verdict. A scripted test shows it |
