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

## A backlog of skipped bytes

A profile of an XFS push showed the sender idle for 5 of 11 s, at 30 to 45 Mbit/s. The debug log of a smaller push had "0 kB missing, 8316 kB
obtainable", and then 6 s at 14 to 50 Mbit/s, rising as the capacity limit does. A child counted its parent's backlog when the heartbeat
arrived, before it had applied the skips that came with it. It now counts at the next poll. In four pushes of 3 GB, log lines with nothing
missing and over 1 MB obtainable fell from 15 to 2. Those runs were short of CPU time, so the gain of this change alone was not timed.

## Linking on several threads

Linking 200,000 files took 17 s on the write thread, which was idle for about 30% of that, with one sync of the link journal for 512 files.
With batches of 8,192 and eight threads it takes 4 s. The first figure is from busier CPUs, and the two changes were not timed
separately. Alternating with 0.2.0, the whole push took 21.3, 17.7 and 23.0 s against 26.9, 24.5 and 34.3 s.

## What remains

From `perf record` of both processes on 12 CPUs, before the change to the backlog. Other jobs shared the disk.

| Case | Cause |
| --- | --- |
| Whole files on XFS, 1.5 to 1.9 R | One run had the false backlog. In the other two, the sender was finished after 5 to 5.5 s, and the receiver's 12 reading threads used 0.8 to 1.7 cores, so they waited for the disk. They keep 12 MiB of reads in flight, and the measurement of R 64 MiB; whether that explains the gap on a shared disk is not tested |
| A change inside the largest file | The report has each file's `sha256sum`, which is serial. The benchmark's largest file has 9.5 GB, which keeps one of the sender's cores busy for 8 to 11 s, whatever the receivers do |
| Five copies of one new file | The headers of the further copies follow the first copy's bytes. The link is busy for 4.2 s, and only then are 2 GB read and written, in 3 s with under one core |
| 200,000 small files | Of 21 s, the sender's scan takes 3, linking 4, direct reads of all files 11, and publication and the report 3, one after another. The reads alone take as long as `rsync --link-dest`, which reads no unchanged file. With `--checksum` it took 53 s (one run) |
| An empty rack in a site of 208 (simulated) | 0.16 copies enter the site, against 0.025 |
