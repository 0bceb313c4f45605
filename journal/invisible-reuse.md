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
