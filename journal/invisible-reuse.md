# Reused bytes are invisible to the network

## Problem

A relayed push of 45 MB with 20% repeats, into a site with one 2 Mbit/s member, took 20.4, 7.2 and 20.1 s with 0.2.0, and
offered that site 3.3, 0.97 and 3.5 copies. A member's advertised range ended at its first unverified skipped byte, so one
late stripe made all of its stripes look stalled. Skipped bytes also counted as backlog, and a frame held the window back until
its skipped chunks were read from the disk.

## Options

| Option | Result |
| --- | --- |
| A second, dense log of headers and changed chunks, at offsets of its own | Not built. The protocol would know nothing of reuse, but a restarted member could not find its position in that log, and the sender would have to choose it before reading the source |
| Scale distances by the sender's share of transmitted bytes | Not built: wrong by a factor of 400 inside or outside a changed file |
| Send the skipped ranges ahead as one prefix, and convert each distance with it | Chosen |

## Steps

1. **The reuse map alone**, with the old store: 6.3, 7.2 and 7.1 s, and 0.88 to 0.90 copies. These runs did not alternate with the
   old ones, and the machine was loaded. The weighted windows, the per-stripe skips and the sender's deadlock rule went.
2. **Frames are stored before their skipped chunks are checked**, and what is not found is back-filled. One job per frame replaces
   the seed check, the look-up, the copy and their index of uncommitted chunks. This step was not timed on real disks.

Simulated with both: 300 members in three sites, 1 Gbit/s, 1.3 GB with 2% changed, and 3.4 s to read it. One seed each; no member
left the group, and the sender received at most 361 packets in any second. The old protocol was not run on this model.

| Case | Multicast | Relay | Into a site, over the dataset's size |
| --- | --- | --- | --- |
| All have the base: verdict | 3.80 s | 3.95 s | 0.025; the change and the headers are 0.023 |
| 5% are empty: the others; the verdict (T1 is 10.4 s) | 3.74; 12.0 | 4.26; 12.1 | 0.027 |
| One rack is empty | 3.72; 13.4 | 4.01; 12.9 | 0.47, 0.42: some stripes are back-filled from outside the site |

## Wrong guesses

- A parent first told from the binding's role whether a child needs skipped bytes. One of 300 fault-finder seeds then deadlocked, with
  three members that each advertised bytes that all lacked. Probes now carry the child's `literal_end`.
- Verifying frames beyond the stored prefix put holes into the live window. By relay, 5% of empty members then delayed the others from
  3.9 to 8.1 s (simulated). Only the prefix is verified now.
- Walking over all unverified frames for each heartbeat was quadratic: a simulated 16 GB relay did not finish in 8 minutes.
- Fault finder seed 48 kept this design out of the tree for a while. It had nothing to do with reuse: a roster proposal had outlived its roster.
- The score's bound ignored the CPU time of verification, the source's read rate and downtime. That made 9 of 120 `--reuse` cases look
  undelivered at four times their bound, and 7 ejections look wrong.

## One receiver's disk

With both steps, 2% of 6 GB still took 2.0 R, while the CPUs were mostly idle. The guess was the queue depth. Direct reads of 4 GB from
a loop device on virtio showed otherwise:

| Threads, read size | Pages | Size of a request | Time |
| --- | --- | --- | --- |
| 12, 1 MiB | 4 KiB | 466 kB | 3.45 s |
| 12, 4 MiB | 4 KiB | 466 kB | 4.06 s |
| 12, 1 MiB | huge | 849 kB | 1.75 s |
| 32, 1 MiB | huge | 849 kB | 1.90 s |
| 16, 4 MiB | huge | 859 kB | 1.59 s |

A request holds at most 128 segments there. The buffer of each reading thread is now one huge page, which alone gave 1.3 R in two of three runs, and 1.8 R beside
other writes. Twice as many pool threads showed no gain above the noise, and were not kept.

## Linking counts as an outage

While a member linked 200,000 files, it stored nothing, asked the sender for 2 Mbit/s and lagged. It lagged again while its trailer waited
for verification. The replica now reports both waits, and the member treats them as an outage. Linking on demand, between the writes, was
not built: the space check and the snapshot both need the finished tree.

Simulated on 36 random cases that were not used for tuning (`score --reuse`, seeds 5001 to 5120 with intact bases), with `linking-time` 3 s.
Times are geometric means, before and after.

| Members that link | Time of the members without other faults | Group leaves per member |
| --- | --- | --- |
| All | 8.81, 8.15 s | 0.39, 0.04 |
| Every third | 6.57, 6.29 s | 0.11, 0.05 |

## Back-fill yields to the changed bytes

An empty rack delayed the others from 6.3 to 8.5 s (`score --reuse --seed 13`). The guess was that case's narrow site link. In fact
back-fill had filled the empty members' own links before the first changed byte came. The live paths then saw a queue, and the
sender followed their estimates. Each case below runs with and without its empty members (67 cases of seeds 1 to 160, simulated).

| Back-fill, while the live data needs over half of the estimate | The others' time, over that without | Cases above 1.1 | Verdict |
| --- | --- | --- | --- |
| Unlimited | 1.075 | 20 | 23.3 s |
| 2 Mbit/s | 1.025 | 8 | 23.9 s |
| Peak goodput less twice the live rate (chosen) | 1.025 | 9 | 23.7 s |
| The same, at least a tenth of the peak | 1.029 | 10 | 23.7 s |

Every variant first doubled the verdict's time, because the back-fill of rejected bytes counted as live data and so limited itself.
On 111 fresh cases (seeds 5001 to 5300) the ratio fell from 1.112 to 1.069, and the cases above 1.1 from 33 to 14; the verdict took 1.7% longer.
In the three worst, at least half of the members are empty, so the sender skips little or nothing.

## What remains

| Case | Cause |
| --- | --- |
| A change inside the largest file | The report has each file's `sha256sum`, which is serial. The benchmark's largest file has 9.5 GB, and one core hashed 1.2 GB/s: 7.8 s, whatever the receivers do |
| Five copies of one new file | The headers of the further copies follow the first copy's bytes, so their four reads and writes start only when the link is finished |
| Many small files | Of 10.8 s for 100,000 files, the sender's scan took 1.0 s, linking 5.7 s on the write thread, verification 3.5 s and publication 1 s, one after another. `link` itself is 43% of that thread, so fewer `stat` calls would gain little. No frame is stored during linking, so the member also counts as lagging. Linking in batches between the writes would end that and overlap with verification; it is not built |
| An empty rack in a site of 208 (simulated) | 0.16 copies enter the site, against 0.025 |
