# Fleet runs on 31, 260 and 500 machines

These are single runs of the [acceptance test](../docs/acceptance-test.md) on one-core virtual machines in three sites,
with round trips of 12, 60 and 70 ms. Traffic crosses a user-space tunnel on the same core, and processors differ by up
to a factor of 2. There is no IP multicast. The fan-out layer replaces it and drops 0.1% of group packets, and 3% towards
five receivers. Relay runs have no injected loss. Copies were compared with the source by `sha256sum`.

No run produced a wrong copy or a wrong verdict. These goals were missed:

| Goal | Run | Measured |
| --- | --- | --- |
| At most 1.1 copies enter a remote site | Relay, 500 machines; stream, 260 | 12.8; 3.8 |
| A stream holds 200 Mbit/s, with no stall over 10 s | Stream, 260 | Failed at its deadline; stalls up to 13.6 s |
| 356 Mbit/s and 1.15 T1 | Uncapped pushes, 260 and 500 | 53 to 132 Mbit/s; 3.2 to 4.0 T1 |
| 1.25 T1 for survivors under faults | Faults, 500 | 1.27 for the restarted rack; 1.03 for the rest |
| Over 99% of repairs come from heads | Push, 31 | 95.1% |
| At most 500 packets/s at the sender | Faults, 260 | Peak 556; p99 326 |

Not run: 1,000 machines, which could not be started, and any stream to more than 1,300 receivers.

Triples below are p50 / p99 / maximum. CPU is in seconds per GB of content. Site ingress is group plus net unicast bytes
per content byte, for the remote site with more.

## 31 machines, 31 receivers

Commit "Make rate control tolerate jitter". The sender's machine had four cores.

| | Push, 6 GB | Stream, 200 Mbit/s for 60 s |
| --- | --- | --- |
| Verified copies | 31 | 31 |
| Time to verdict (s) | 130.1 | 60.1 |
| Goodput (Mbit/s) | 369 | 199.6 |
| Completion (s) | 103.8 / 130.1 / 130.1 | 60.0 / 60.1 / 60.1 |
| Longest stall (s) | 6.0 | 1.0 |
| Packets/s at the sender, steady p50 and maximum | 109, 213 | 44, 57 |
| Repairs from heads | 95.1% | 99.45% |
| Site ingress | 1.002, group only | 1.011 |
| Sender CPU and peak memory (MB) | 6.0, 209 | 7.6, 40 |

Power was cut about 12 s after the push's verdict, and the copies were hashed afterwards, so the push has no receiver
counters. It exceeded 356 Mbit/s, but 26 receivers lagged and 39% of the bytes arrived by relay.

The stream had no fault. Its readers' p99 latency was 0.37 s at the median reader and 0.75 s at the worst. Clocks differ
by tens of milliseconds.

## 260 machines, 1,300 receivers

Commit 94d48ad, five receivers per machine, 1 GB, `--mtu 59900`.

| | Fan-out | Faults, 60 Mbit/s cap | Relay |
| --- | --- | --- | --- |
| Verified copies, ejected | 1,300, 0 | 1,294, 6 | 1,300, 0 |
| Time to verdict (s) | 68.3 | 139.5 | 60.4 |
| Goodput (Mbit/s) | 117 | 57 | 132 |
| Healthy completion (s) | 54.1 / 60.1 / 68.3 | 136.3 / 136.4 / 136.4 | 59.2 / 60.0 / 60.4 |
| Longest healthy stall (s) | 5.3 | 3.1 | 3.3 |
| Packets/s at the sender, steady p50 and maximum | 132, 160 | 90, 556 | 126, 150 |
| Repairs from heads | 99.91% | 99.92% | 100% |
| Site ingress | 1.006 | 1.076 | 1.021 |
| Sender CPU and peak memory (MB) | 6.2, 57 | 8.9, 84 | 7.1, 110 |
| Receiver CPU | 2.7 / 4.7 / 8.7 | 3.9 / 6.1 / 7.5 | 4.5 / 5.8 / 7.4 |
| Receiver peak memory (MB) | 37 / 121 / 180 | 41 / 64 / 70 | 79 / 130 / 173 |

The fault run used `--min-rate 15mbit --eject-after 30s`. One receiver's disk was limited to 1 MiB/s at 18 s, a machine
with a root head was destroyed at 25 s, and a rack lost power from 45 to 60 s. From 80 s, group traffic to 75 receivers
was limited to 20 Mbit/s for 25 s. Exactly the slow receiver and the destroyed machine's five were ejected. The congested
receivers finished in 1.02 T1 and the restarted rack in 1.05 T1.

### Capacity

25 machines missed the measurement's start time, which invalidated its reported bottleneck of 149 Mbit/s. Of the 172
machines whose eight sources all ran, the slowest received 580 of 600 Mbit/s offered. The slowest measured disk wrote
424 Mbit/s per receiver, which gives a T1 of 18.9 s. That excludes decryption and hashing, and CPU was the actual limit:
in the fan-out run, the median machine was 57% busy and the busiest 99%.

### The stream failed

The producer offered 200 Mbit/s for 120 s, each receiver had a reader, and a root head's machine was killed. The send
failed at its 200 s deadline and reported no delivery.

- Five receivers and five readers saturate a core: the median machine was 94% busy, and a quarter were at 100%. The
  fleet averaged 93 Mbit/s and its slowest member 55. 792 receivers stalled for over 10 s.
- Overloaded receivers changed parents 68,248 times and pulled 3.8 copies into one site. Commit e66b6cd delays such
  changes and keeps them within the site.
- The default `--buffer` of 2 GB exceeded `--stream-spool 1GB`. Four receivers with no injected fault logged an
  ejection for `spool_full`, although the report lists only the killed machine's five.

The stream has not been repeated at this size.

## 500 machines, 5,000 receivers

Commit e66b6cd, `--mtu 59900`. With half of the planned machines, each ran ten receivers with 500 MB, in place of five
with 1 GB. That keeps the roster's size and the bytes stored per machine. The relay run followed the fault run, on 499
machines.

| | Fan-out | Faults, 35 Mbit/s cap | Relay |
| --- | --- | --- | --- |
| Verified copies, ejected | 5,000, 0 | 4,989, 11 | 5,000, 0 |
| Time to verdict (s) | 75.7 | 144.6 | 67.4 |
| Goodput (Mbit/s) | 52.8 | 27.7 | 59.3 |
| Healthy completion (s) | 53.5 / 67.1 / 75.7 | 117.4 / 117.5 / 117.6 | 57.6 / 65.6 / 67.4 |
| Longest healthy stall (s) | 3.7 | 4.5 | 4.8 |
| Packets/s at the sender, steady p50 and maximum | 160, 176 | 114, 438 | 135, 154 |
| Repairs from heads | 99.97% | 99.99% | 100% |
| Site ingress | 1.009 | 1.006 | **12.8** |
| Sender CPU and peak memory (MB) | 13.7, 64 | 22.5, 99 | 13.4, 114 |
| Receiver CPU | 3.7 / 6.5 / 12.7 | 5.1 / 8.8 / 15.2 | 5.3 / 7.1 / 11.7 |
| Receiver peak memory (MB) | 32 / 78 / 129 | 37 / 55 / 60 | 63 / 88 / 105 |

Feedback grows slowly: the sender's median in fan-out pushes was 109, 132 and 160 packets/s for 31, 1,300 and 5,000
receivers.

### CPU limits goodput

A machine stored 530 to 590 Mbit/s over its ten receivers, against 590 to 660 over five. In the fan-out run, the median
machine was 60% busy, while eight were at 98% or more, with 13% to 22% steal time. 4,834 receivers had finished after
55 s; the verdict waited another 20 s, last for the busiest machine. Capacity was not measured again: the same disk rate
gives the same T1 of 18.9 s. These runs do not show 356 Mbit/s at 5,000 receivers.

### Faults

The faults were those of the smaller run, except that the rack restarted at 58 s and the congestion began at 74 s. The
cap was 35 Mbit/s because the uncapped push had not reached 60, so T1 is 114.3 s. Exactly the slow receiver and the
destroyed machine's ten were ejected. The 300 congested receivers finished with the healthy ones, in 1.03 T1.

The rack's 80 receivers finished in up to 1.27 T1. The lowest confirmed offset was 214 MB at 81 s and then advanced at
35 to 45 Mbit/s, hardly faster than the sender. The rack's machines were the busiest, at up to 94% CPU.

### Relay pulled 12.8 copies into a site

At 22.7 s, a head that received one stripe from the sender's site replaced its parent, which did not accept or answer
requests. The stripe stalled below it. From 24.4 s, the stall timeout of 2.5 s expired at every depth at about the same
time. A stalled receiver accepts any candidate that holds the needed bytes, so the site's receivers bound to parents in
other sites 725 times within 2 s. Those whose logs were read returned after about 8 s, each having fetched its own copy
of the stripe meanwhile.

The site restriction of e66b6cd covers slow and congested parents, but not stalled ones, which caused 890 of the run's
901 parent changes across sites. The summary still printed `PASS`, because site ingress is not among its violations.

## Keeping a failover within the site

A child whose parent is stalled by an ancestor, or whose whole site was cut off, now declines a parent in another site for
three searches. In the simulator, with 120 relaying receivers, the copies entering a site fell from 1.45 to 1.17 after a 2.4 s
outage of its link, and from 4.1 to 1.3 after 3 s at 1 Mbit/s. The relay run with 5,000 receivers has not been repeated.
