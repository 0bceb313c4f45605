# Fleet runs on 30 to 1,000 machines

These are single runs of the [acceptance test](../docs/acceptance-test.md) on one-core virtual machines in three sites,
with round trips of 12, 60 and 70 ms. Traffic crosses a user-space tunnel on the same core, and processors differ by up
to a factor of 2. There is no IP multicast. The fan-out layer replaces it and drops 0.1% of group packets, and 3% towards
five receivers. Relay runs have no injected loss. Copies were compared with the source by `sha256sum`.

No run produced a wrong copy or a wrong verdict. These goals were missed on 1,000 machines:

| Goal | Run | Measured |
| --- | --- | --- |
| A stream holds 200 Mbit/s to 5,000 receivers | Streams | 200 to 999 receivers. Only 100 were offered to 5,000 |
| No healthy receiver ejected, no stall over 10 s | Stream to 5,000 | 30 ejected; 10 stalled for up to 17.7 s |
| 356 Mbit/s and 1.15 T1 | Uncapped pushes | 93 and 119 Mbit/s; 4.5 and 3.6 T1, with the T1 measured on 260 machines |
| At most 500 packets/s at the sender | Faults | 529 in one interval; 377 in the next highest |

These were missed on smaller fleets:

| Goal | Run | Measured |
| --- | --- | --- |
| At most 1.1 copies enter a remote site | Relay, 500 machines; stream, 260 | 12.8; 3.8. Both at older commits |
| The same | Overloaded streams and one push, 30 | Up to 2.45; 1.34 to 1.91 at d8edc18 |
| A stream holds 200 Mbit/s, with no stall over 10 s and no healthy receiver ejected | Five receivers per machine, 30 and 260 | 69 to 110 Mbit/s; stalls up to 13.6 s; receivers of the slowest machines ejected |
| 356 Mbit/s and 1.15 T1 | Uncapped pushes, 260 and 500 | 53 to 132 Mbit/s; 3.2 to 4.0 T1 |
| 1.25 T1 for survivors under faults | Faults, 500 | 1.27 for the restarted rack; 1.03 for the rest |
| Over 99% of repairs come from heads | Push, 31; four runs, 30 | 95.1%; 97.8% to 98.3% |
| At most 500 packets/s at the sender | Faults, 260 | Peak 556; p99 326 |

Triples below are p50 / p99 / maximum. CPU is in seconds per GB of content. Site ingress is group plus net unicast bytes
per content byte, for the remote site with more. It is a lower bound, because bytes that leave a site or are lost in it are subtracted.
The sections are in the order of the runs.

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

The stream was [repeated](#finding-the-rate-that-the-cores-carry) at lower load.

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
It now lists missed goals too.

## Keeping a failover within the site

A child whose parent is stalled by an ancestor, or whose whole site was cut off, now declines a parent in another site for
three searches. In the simulator, with 120 relaying receivers, the copies entering a site fell from 1.45 to 1.17 after a 2.4 s
outage of its link, and from 4.1 to 1.3 after 3 s at 1 Mbit/s. The relay run on 1,000 machines measured 0.98.

## Finding the rate that the cores carry

All streams from here on used `--buffer 400MB`, `--stream-spool 1GB` and a reader for each receiver. Machines ran five
receivers, except the sender's and one other, or one each. [stream-spool.md](stream-spool.md#cpu-at-receivers) has the
profile and the four changes. Each group of rows ran on its own set of machines. Latency is each reader's p99.

| Machines, receivers | Code | Offered Mbit/s, for s | Root head killed | Goodput (Mbit/s) | Healthy ejected | Longest stall (s) | Latency (s), median and worst reader | Site ingress |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30, 142 | 9519c1d | 200, 50 | No | 69 | Yes, all readmitted | 4.1 | 30, 93 | 2.45 |
| | Three changes; 10 ms commits | 200, 50 | No | 99 | Yes, all readmitted | 10.3 | 20, 79 | 1.01 |
| | Four changes | 80, 40 | No | 80 | 0 | 1.0 | 0.8, 1.9 | At most 1.1 |
| | Four changes | 130, 60 | Yes | 130 | 0 | 2.2 | 2.5, 25 | 1.01 |
| The same, 30 | Four changes | 200, 40 | No | 199 | 0 | 1.1 | 0.7, 0.9 | At most 1.1 |
| 260, 1,292 | dec17f8 | 100, 100 | Yes | 100 | 0 | 4.2 | 2.1, 49 | 1.04 |
| The same, 260 | dec17f8 | 200, 45 | No | 199 | 0 | 1.1 | 1.0, 1.1 | 1.01 |
| 30, 142 | d8edc18 | 200, 50 | No | 110 | 10 | 5.1 | 44, 77 | 1.43 |
| 30, 142 | d8edc18, `--min-rate 0` | 200, 50 | Yes | 96 | 0 | 7.2 | 22, 84 | 1.91 |

A core does not carry five receivers and five readers at 200 Mbit/s. By default, the sender then follows the majority
and ejects those that fall a whole buffer behind. With `--min-rate 0` it slowed down and ejected only the killed machine.
In both cases, extra copies can enter a site; in the first run, its members bound outside it to replace slow parents.
That is not fixed. The overloaded runs also exposed four defects, now corrected:

- A slow member was ejected every 7 s and mostly readmitted within a second, while the stream waited for it anyway.
  Readmission now has hysteresis.
- One turn of the event loop took 8.2 s in a starved receiver, which caused the stall of 10.3 s. The probable cause was
  that a late wake-up read the sockets until no more packets arrived. That is now bounded by CPU time.
- `summarize` printed `PASS` although healthy receivers had been ejected, because it read only the final report.
- `check` waited 10 s for readers, too short for one of 142 in the second run, whose output was therefore not compared.

The pushes were rehearsed on 30 machines, with 1 GB. Fan-out took 51.7 s, relay 50.3 s and the fault run 1.02 T1. At
d8edc18, on a set with two saturated machines, fan-out took 66.0 s with a site ingress of 1.34, and relay 50.4 s.

## 1,000 machines, 5,000 receivers

Commit d8edc18, `--mtu 59900`, sites of 400, 340 and 260 machines. A first attempt to start that many had failed. The
sender's machine and one other ran one receiver, eight ran six, and the rest five. Pushes had 1 GB, and streams lasted
120 s. The columns are in the order of the runs; the last had one receiver on each of the 999 remaining machines.

| | Stream, 100 Mbit/s | Fan-out | Relay | Faults, 60 Mbit/s cap | Stream, 200 Mbit/s to 999 |
| --- | --- | --- | --- | --- | --- |
| Result | **Failed** | Passed | Passed | Passed | Passed |
| Reported delivered, verified | 4,991, 4,995 | 5,000, 5,000 | 5,000, 5,000 | 4,994, 4,994 | 998, 998 |
| Ejected with a fault, without | 5, **30** (26 readmitted) | 0, 0 | 0, 0 | 6, 0 | 1, 0 |
| Time to verdict (s) | 151.4 | 86.0 | 67.4 | 138.4 | 120.2 |
| Goodput (Mbit/s) | 79 | 93 | 119 | 58 | 199.7 |
| Healthy completion (s) | 120.2 / 129.8 / 151.4 | 54.5 / 61.9 / 86.0 | 62.8 / 66.2 / 67.4 | 137.8 / 137.8 / 137.8 | 120.1 / 120.2 / 120.2 |
| Longest healthy stall (s) | **17.7** | 5.4 | 4.8 | 4.4 | 9.5 |
| Readers' p99 latency (s) | 3.5 / 80 / 109 | | | | 2.0 / 4.2 / 12.9 |
| Packets/s at the sender, steady p50 and maximum | 152, 205 | 188, 220 | 134, 149 | 175, **529** | 48, 144 |
| Repairs from heads | 99.98% | 99.99% | 100% | 99.99% | 99.94% |
| Site ingress | 1.004, group only | 1.005, group only | 0.98 | 1.044 | 1.002, group only |
| Sender CPU and peak memory (MB) | 10.4, 120 | 7.8, 77 | 6.6, 121 | 12.3, 103 | 4.5, 127 |
| Receiver CPU | 4.2 / 6.6 / 9.8 | 2.8 / 5.0 / 11.7 | 4.2 / 5.7 / 7.3 | 3.8 / 5.7 / 8.1 | 3.3 / 4.6 / 5.0 |
| Receiver peak memory (MB) | 59 / 131 / 179 | 38 / 127 / 184 | 83 / 124 / 150 | 40 / 63 / 75 | 50 / 144 / 184 |
| CPU use of the median and the busiest receiver machine | 59%, 100% | 40%, 100% | 60%, 99% | | 50%, 83% |

"Group only" means that both remote sites sent more unicast data than they received. Lost packets can explain that: in
the stream to 5,000, receivers sent 345.8 GB by unicast and received 339.1 GB. The difference of 4.5 copies makes that
run's unicast ingress unknown. In the relay run, it was 0.2 copies.

### The stream to 5,000 failed on ten machines

The rate of 100 Mbit/s came from the run on 260 machines. That was too high a guess: that run's slowest machines were
already saturated, and a larger fleet has slower ones. The producer was never more than 0.2 s late, and 4,908 receivers
finished with it. A root head's machine was killed at 54 s, and its five receivers were ejected at 86 s. All other
readers' outputs were right, including those of the four that were still ejected at the verdict.

- Eight machines had no idle time, and 18% to 23% steal time. 26 of their receivers fell a whole buffer behind and were
  ejected as `below_rate_floor`, the first before the head failed. Four more were ejected as `spool_full`, because their
  readers were a whole spool behind. That is the documented policy, but no fault was injected there, so the test fails.
- Ten receivers on two other machines stalled for 10.0 to 17.7 s. One machine had no idle time during the stream. On the
  other, steal time rose from about 7% to over 30% at around 100 s, and turns of the event loop took up to 5.4 s. All
  ten first fell behind between 98.2 and 99.3 s, 44 s after the head failed, although the machines are in different sites. From
  100 to 116 s, those two had the highest steal time of 997 machines, 33% and 35% against a median of 1%, and took in 15% and 22%
  of the median's datagrams. So the stalls probably came from a busy physical host. Their start times were not recorded.

The run was not repeated, and nothing was changed in response to it. The overloaded runs on 30 machines show the same
ejections, and none with `--min-rate 0`.

### Pushes

In the fan-out run, 4,913 receivers had finished after 58 s, and the verdict waited until 86 s for eleven machines. Five
of them were among the stream's eight. The sender's limit was `queueing`, at 115 to 193 Mbit/s, while the median machine
had CPU to spare. Capacity was not measured again.

The relay run had no injected failure. It shows that the 12.8 copies did not recur, not that the same failover is handled.

The fault run had the options and schedule of the one on 260 machines, with 300 congested receivers. The rack that lost
power had 80 receivers, including a second root head. The slow receiver was ejected at 33 s and the destroyed machine's
five at 61 s; the 529 packets/s came in the following second. The congested receivers finished in 1.033 T1, like the
healthy ones, and the restarted rack in 1.038 T1.

### 200 Mbit/s to one receiver per machine

A root head was killed at 40 s and ejected at 56 s. The producer was never more than 0.25 s late, and the median reader's
p50 latency was 0.10 s. The stream began before every machine had finished the previous run's check. The stall of 9.5 s
belongs to a receiver that started 1.7 s after the sender; the p99 over receivers was 2.0 s.
