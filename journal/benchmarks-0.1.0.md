# Benchmarks of release 0.1.0

Figures are measured with real processes unless a section says that they are simulated or extrapolated. T1 is the time of one
copy on the bottleneck link. Encryption, verification and syncing are always on.

## Against other tools

Commit ea2829d, or 9ffc5de in rows marked †, on 32 vCPUs of an AMD EPYC (Zen 3) with 128 GiB and Linux 6.18.
`python3 -m bench.compare CASE` repeats a row;
[benchmarking.md](../docs/benchmarking.md) has the workloads and the method. The tools of a case ran alternately, and cases ran side by side
on separate CPUs, after the memory was filled once. Every finished run left correct copies.

Cells hold the median and range of three runs, and the median decides a goal. In brackets are finished / attempted runs where that
is not 3/3. The host was shared: the vCPUs waited for it for under 0.3% of their busy time, and for 0.1%, 9% and 1% in the three rounds
marked †. The plot combines the tables below, and thus both commits.

![Times of treecast and its peers](images/benchmarks.png)

### Goals

| Case | Multicast | Goal | Relay | Goal |
| --- | --- | --- | --- | --- |
| `32x100mbit-loss0`, T1 † | 1.072 (1.072-1.087) | 1.08, met | 1.12 (1.11-1.16) | 1.15, met |
| `32x100mbit-loss1`, T1 | 1.087 (1.085-1.099) | 1.10, met | 1.11 | 1.17, met |
| `32x100mbit-loss5`, T1 | 1.138 [2/2] | 1.15, met | 1.17 (1.16-1.17) [2/2] | 1.22, met |
| `8x1gbit-loss0`, T1 † | 1.071 (1.071-1.073) | 1.08, met | 1.09 (1.09-1.22) | 1.15, met |
| `8x1gbit-loss1`, T1 | 1.085 (1.083-1.086) | 1.10, met | 1.10 (1.09-1.10) | 1.17, met |
| `8x1gbit-loss5`, T1 | 1.138 (1.137-1.145) | 1.15, met | 1.17 (1.16-1.18) | 1.22, met |
| `three-sites`, T1 | 1.092 (1.092-1.097) | 1.15, met | 1.43 (1.43-1.44) | 1.15, missed (a) |
| The same with `--tools treecast-relay:chain-sites=true` | | | 1.25 (1.23-1.27) | 1.15, missed (a) |
| `unshaped`, Gbit/s | 4.81 (4.27-5.34) | 10, missed (b) | 3.86 (3.50-4.04) | 10, missed (b) |
| The same with `--size 8GB`, two runs † | 6.16, 3.96 | | 4.33, 4.58 | |
| `unshaped`, CPU s/GB | leaf 2.25 (2.22-2.51) | 0.8, missed (c) | head 2.98 (2.81-3.20) | 1.2, missed (c) |
| `1kb-to-300`, s | 0.498 (0.490-0.503) | 0.5, met by 2 ms | 0.38 (0.35-0.41) | 0.5, met |
| `head-kill`, s over the median without a kill | 0.31 (0.04-0.36) | 2, met | 1.27 (1.15-1.85) | 2, met |
| `disk-40gb`, T1 † | 1.062 [1/1] | 1.08, met | | |
| `disk-4gb`, T1 † | 1.065 (1.065-1.066) | | | |
| `change-2-percent`, share of `disk-4gb`'s time † | 0.16 (0.15-0.24) | 0.2, met | | |

No receiver was ejected; `three-sites` and `head-kill` end before the sender reports ejections. With 40 GB, the sender's peak memory
is 91 MiB and the receiver's 34; with 4 GB they are 91 and 31.

### Time breakdown

Milliseconds beyond T1 on one receiver's inbound link, in the run with the median time or the slower of two.
T1 is 20 s, and 320 s for `disk-40gb`.
[benchmarking.md](../docs/benchmarking.md#time-breakdown) defines the parts. The last column is the most that one receiver sent, from its
shaper's counter; `bench.compare` prints only the sum of those counters.

| Path | Case | Start | Ramp | Headers | Lost | Other | Idle | Tail | Busiest head (x data) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Multicast | `32x100mbit-loss0` † | 76 | 49 | 1,175 | 0 | 74 | 33 | 34 | |
| | `32x100mbit-loss1` | 111 | 44 | 1,175 | 215 | 98 | 38 | 62 | |
| | `32x100mbit-loss5` | 92 | 48 | 1,175 | 1,120 | 113 | 51 | 173 | |
| | `8x1gbit-loss0` † | 42 | 121 | 1,175 | 0 | 52 | 0 | 33 | |
| | `8x1gbit-loss1` | 52 | 122 | 1,175 | 214 | 60 | 13 | 56 | |
| | `8x1gbit-loss5` | 64 | 142 | 1,175 | 1,118 | 63 | 21 | 170 | |
| | `three-sites` | 228 | 69 | 1,175 | 215 | 92 | 20 | 45 | |
| | `head-kill` | 220 | 73 | 1,175 | 215 | 88 | 10 | 270 | |
| | `disk-40gb` † | 52 | 63 | 18,797 | 0 | 807 | 19 | 43 | |
| Relay | `32x100mbit-loss0` † | 147 | 88 | 1,175 | 0 | 67 | 336 | 571 | 1.07 |
| | `32x100mbit-loss1` | 190 | 31 | 1,175 | 215 | 107 | 291 | 184 | 1.08 |
| | `32x100mbit-loss5` | 226 | 48 | 1,175 | 1,123 | 155 | 210 | 431 | 1.13 |
| | `8x1gbit-loss0` † | 114 | 110 | 1,175 | 0 | 51 | 183 | 212 | 1.06 |
| | `8x1gbit-loss1` | 113 | 118 | 1,175 | 215 | 64 | 63 | 247 | 1.07 |
| | `8x1gbit-loss5` | 84 | 136 | 1,175 | 1,118 | 73 | 295 | 473 | 1.12 |
| | `three-sites` (a) | 280 | 99 | 1,175 | 215 | 151 | **6,176** | 516 | **1.35** |
| | The same with chained sites (a) | 318 | 90 | 1,175 | 216 | 169 | **2,398** | 631 | **1.20** |
| | `head-kill` | 142 | 113 | 1,175 | 215 | 96 | 897 | 819 | 1.09 |

### Missed goals

- (a) The receivers wait for the busiest heads' outbound links. The sender's site has four receivers and feeds two other sites, so three
  of them relay 10 stripes instead of 8. That takes 27.0 of the 28.6 s; start, ramp and tail take 0.9, and 0.7 s are unexplained.
  With `--chain-sites`, one head still relays 9 stripes, which takes 24.0 of the 25.0 s; start, ramp and tail take the rest.
  The slow receiver relays almost nothing.
- (b) One thread is the limit: the sender's event loop (1.2 to 1.35 s/GB on this processor), or by relay a head's (1.7 s/GB).
  That accounts for 72 to 82% of the median times. In the other two multicast runs, the sender also sent 1.15 and 1.32 x the data; they were not traced.
- (c) The goals equal the cost of cryptography and the kernel's copies alone. In a profile of commit ed31472 on Zen 5, tmpfs page
  allocation adds 0.6 s/GB, packet handling 0.3 to 0.6, and the virtual network 0.1 to 0.3.

The [profiles](roofline.md) for (b) and (c) were recorded at commit 8d4a732, and not repeated.
The journal also has the [simulations](parent-load.md) for (a).

### Peers

The peers are told the link rate, and do not encrypt. Each cell has the time without sync and checksum; the median with them; and
the sender's bytes on the wire over the data size. treecast's sender sends 1.06, 1.07 to 1.08, and 1.12 x the data at 0%, 1% and 5% loss.
Bytes are counted at the shaper, with the headers of every packet. `unshaped` has no shaper, and its device counter includes an offload
batch's headers only once, so treecast's and libtorrent's figures are too low there.

| Case | UFTP | udpcast | NORM | libtorrent |
| --- | --- | --- | --- | --- |
| `32x100mbit-loss0`, T1 † | 1.05 (1.05-1.06); 1.06; 1.05 x | 1.07; 1.08; 1.04 x | 1.07; 1.08; 1.06 x | 2.08 (1.85-2.15); 2.09; 2.06 x |
| `32x100mbit-loss1`, T1 | 1.34; 1.35; 1.34 x | 1.18 (1.17-1.18); 1.19; 1.11 x [2/3] | 1.13; 1.14; 1.12 x | 2.13 (1.95-2.16); 2.14; 2.08 x |
| `32x100mbit-loss5`, T1 † | 1.98 (1.98-1.99); 1.99; 1.98 x | 1.61 (1.61-1.62); 1.63; 1.40 x [2/3] | 1.23 (1.23-1.24); 1.24; 1.22 x | 2.15 (2.10-2.18); 2.16; 2.10 x |
| `8x1gbit-loss0`, T1 † | 1.07 (1.05-1.11); 1.18; 1.05 x | 1.08 (1.08-1.13); 1.20; 1.04 x | 1.28 (1.26-1.36); 1.38; 1.05 x | 1.60; 1.70; 1.52 x [1/3] |
| `8x1gbit-loss1`, T1 | 1.27 (1.16-1.32); 1.38; 1.13 x | 1.23 (1.20-1.26); 1.34; 1.12 x [2/3] | 1.54 (1.44-1.60); 1.64; 1.16 x | 1.55 (1.50-1.62); 1.65; 1.50 x |
| `8x1gbit-loss5`, T1 † | 1.72 (1.55-1.73); 1.84; 1.42 x | 1.78; 1.89; 1.41 x [2/3] | 2.05 (1.83-2.19); 2.15; 1.56 x | 1.74 (1.71-1.82); 1.84; 1.67 x |
| `three-sites`, T1 † | 2.92 (2.89-2.96); 2.95; 2.89 x [2/3] | [0/3] | 1.61 (1.56-1.62); 1.62; 1.56 x | 1.90 (1.83-1.95); 1.91; 1.74 x |
| `unshaped`, Gbit/s † | 2.20 (1.83-2.25); 1.80; 1.04 x | 2.22 (1.88-2.32); 1.79; 1.03 x | 1.21 (1.01-1.76); 1.08; 1.09 x | 3.00 (2.87-3.12); 2.32; 1.33 x [2/2] |

Five udpcast runs, all with loss, stalled in the first 3% of the data. The other unfinished runs were still sending at 3 T1.
At 1 Gbit/s and above, the multicast peers pay for one system call per packet, which costs more in this virtual network than on hardware.
At 5% loss, in `three-sites` and in `unshaped`, the following goals compare treecast with peers' runs from another virtual machine of the same type.

| Goal | Result |
| --- | --- |
| Multicast ahead of every peer | Met at 1% and 5% loss. Missed without loss, where headers are over 80% of treecast's distance from T1. At 100 Mbit/s, UFTP leads by 0.41 s, udpcast by 0.04 and NORM by 0.01. At 1 Gbit/s, UFTP leads by 0.11 s, and is 2.1 s behind with its sync and checksum. |
| Relay twice as fast as libtorrent to a verified copy | Missed: 1.9 x at 100 Mbit/s, 1.5 to 1.6 x at 1 Gbit/s. Half of libtorrent's time is at most 0.02 s more than the link needs for the data, its headers and the lost packets. |
| `three-sites` ahead of every peer | Met by multicast and by relay. |
| `unshaped` twice as fast as the best peer | Missed: multicast is 1.6 x libtorrent and the relay 1.3 x (b). With libtorrent's sync and checksum they are 2.1 x and 1.7 x. |

### 2% of 4 GB changed

`change-2-percent`: three receivers at 1 Gbit/s, at commit 9ffc5de. The shares are from the sender's device counter in other runs:
treecast's at commit 4843c4a, and the peers' at 7c1d85d.

| Tool | Seconds | With sync and SHA-256 | Share of the dataset sent to each receiver (goal: 4%) |
| --- | --- | --- | --- |
| treecast | 5.5 (5.2-8.1) | included | 2.4% |
| UFTP, sync mode | 19.3 (2.5-24.1) | 24.1 (6.0-28.4) | 69% (23-72%) |
| Parallel rsync | 4.2 (2.2-4.3) | 7.6 (5.6-7.8) | 2.0% |

rsync skips files whose size and modification time are unchanged. treecast hashes every byte on both sides and writes a complete new version.

## Against the baseline

Commit 50b63c8 ran alternately in the same rounds, as `treecast-multicast:binary=PATH` and `treecast-relay:binary=PATH`.
The table has its medians and the change since; [journal/baseline.md](baseline.md) has every run. The ranges overlap where
the change is marked ~.

| Case | Multicast, 50b63c8 | Change | Relay, 50b63c8 | Change |
| --- | --- | --- | --- | --- |
| `32x100mbit-loss1`, T1 | 1.11 | -1.8% ~ | 1.12 | -1.3% |
| `8x1gbit-loss1`, T1 | 1.115 | -2.7% | 1.13 | -2.4% |
| `8x1gbit-loss1`, a receiver's CPU s/GB | 6.56 | -29% | 9.28 | -18% |
| `8x1gbit-loss1`, a receiver's peak MiB | 141 | -70% | 72 | +3% ~ |
| `8x1gbit-loss1`, the sender's peak MiB | 184 | -48% | 98 | +19% |
| `unshaped`, Gbit/s (higher is better) | 5.26 | -8% ~ | 3.27 | +18% |
| `unshaped`, a receiver's CPU s/GB | 3.06 | -26% | 3.98 | -25% |
| `1kb-to-300`, s | 0.43 | +16% | 0.34 | +12% ~ |
| `head-kill`, s, against 9ffc5de | 21.8 | +1% ~ | 24.6 | -6% |
| `small-files`, s, against 9ffc5de | 5.37 | 0% ~ | | |

## Other operations

The same machine and command, at commit 9ffc5de. These have no goals.

| Case | Operation | Seconds |
| --- | --- | --- |
| `small-files` | 100,000 files, 400 MB, to 4 receivers at 1 Gbit/s; none ejected | 5.36 (5.30-8.29) |
| | The same by parallel rsync, without sync and checksum | 13.80 (13.77-13.84) |
| `stored-20gb` | `status` | 0.012 (0.011-0.012) |
| | `wait` | 0.011 (0.011-0.016) |
| | `verify`, without dropping the page cache | 6.68 (6.67-9.14) |
| | Restart after a kill, until `status` and `wait` succeed | 0.035 (0.034-0.173) |
| `tail` | A finished 2 GB stream into a pipe | 3.94 (3.28-4.18) |
| `roster-50000` | 1 kB to 8 running members; the other 49,992 are ejected by `--eject-after 5s`; the sender peaks at 194 MiB | 9.11 (8.99-9.32) |

## Faults

`python3 -m tools.faults SCENARIO --data-path PATH --tmpfs-gb N`, as described in [testing.md](../docs/testing.md), on about 20 CPUs of an AMD EPYC
virtual machine whose other CPUs ran tests and builds. One run each at commit 9ffc5de or 4455a0b unless stated. Every copy matched its
source, and only failed or throttled members were ejected.

| Scenario | Result | Limit |
| --- | --- | --- |
| 1 GB of uneven files to 32 receivers, 1% loss: fan-out, multicast, relay (1) | 230,000 injected drops each; under 0.01% relayed on the group paths | 2% |
| 100 MB to 300 receivers, 1% loss, at 12c26be | The sender sends 1.038 x the data and receives 276 packets/s | 1.05, 500 |
| 10 MB to 2,000 receivers, by relay (1) | 21 s | |
| A link in front of 300 receivers halves for 15 s; 6 runs from 190e1ab on (2) | 1.10 to 1.11 x the data offered; back at 90% in 1.5 to 3.5 s | 1.25, 5 s |
| A TCP flow (BBR) on the sender's link; 12 runs by multicast and 8 by relay at 4455a0b, all at once | TCP gets 23% to 30% | 20% each |
| One receiver at a tenth of the rate, leaf or root, kept or ejected; 5 runs by fan-out and 1 by relay | The others take 0.97 to 1.01 x their usual time | 1.1 |
| 2% loss and an 80 ms round trip; 2 runs | 90% and 91% of the link | 80% |
| A receiver killed at 60% of 2 GB | 59% durable; then receives 1.00 x the rest | 50%, 1.1 |
| The sender killed at 80% | Sends 20% on the same command | 30% |
| 2% of 4 GB changed (1) | Each receiver gets 2.2% | 4% |

1. Measured at commits between e66b6cd and 9519c1d.
2. With the 300 receivers and 12 busy loops on 12 CPUs, commit f71cc49 recovered in 1.5, 2.7 and **8.9** s. A network that delays all packets
   by seconds can stop a push from progressing ([journal/rate-control.md](rate-control.md)).

A head fails, then its children's new parent together with that one's parent, then a rack; 93 receivers at 1% loss. The table has
the longest stall of a survivor in seconds. The promise is 10 s, and the goal 2 s. Cells marked * are from commit 3eb46de.

| Tree and data path | Crash | Pause | Inbound partition | Outbound partition |
| --- | --- | --- | --- | --- |
| Striped, fan-out | 1.3* | 1.3 | 2.6 | 1.4* |
| Classic, fan-out | 1.4 | 1.4 | 3.8 | 3.8 |
| Striped, relay | 1.4 | 1.5 | 3.0 | 3.5 |
| Classic, relay | 1.7* | 1.6* | 3.3 | 3.3 |

The simulator's fault finder passes seeds 1 to 100,000 at 3eb46de.

## Streams

The same machine and runner, with 200 Mbit/s through the fan-out layer at 1% loss. Every reader's output matched the input. Latency
runs from the producer's write to the slowest reader; the goal for p99 is 0.1 s plus two round trips, and is missed.

| Scenario | Commit, load average | Latency p50 / p99 / max (s) | Longest reader stall (s) |
| --- | --- | --- | --- |
| 16 receivers for 60 s | c039bac, 15 | 0.04 / 0.13 / 0.20 | 0.14 |
| 16 receivers for 30 minutes; 41 MiB each, growing by 4 MiB in the second half | 7f3b9aa, 30 to 110 | 0.16 / 1.1 / 1.9 | 1.3 |
| A head with 31 children is killed; the buffer holds 16 s | 3eb46de | 0.06 / 0.6 / 0.9 | 0.9 |
| The same with 2 s | 12c26be | 0.10 / 2.1 / 4.6 | 4.5 |
| One receiver at a tenth of the rate is ejected; the others keep 99.9% for 240 s | 12c26be | 0.05 / 1.7 / 3.3 | 2.2 |
| Beside a push, which gets 76% of the remaining capacity | 12c26be | 0.05 / 2.3 / 2.6 | 1.2 |

With a 2 s buffer, 3 s of the stall are the 4 s of silence that precede an ejection, and the 1 s for which heads keep a report, less the buffer.
When 2,000 other receiver processes saturated the machine, the same scenario on striped trees stalled for 21 s.
With the 16 s buffer, on 6 CPUs beside 24 busy loops, commit 3bdc3bc stalled for 3.6 to 6.1 s in six runs, and under
[heavier artificial load](window-page-faults.md) for **12.6** s. On 8 CPUs instead of 16, the stream beside a push had a
median latency of 4.2 s and stalled for 5.3 s.

## Simulated scale

Unless marked as measured, these figures come from the [simulator](../docs/simulator.md), with one seed each: 40 GB at commit 3eb46de, and the rest at 4843c4a.
It has no CPU time, so they show what the protocol allows on hosts that keep up with their links. All runs use multicast to
three sites with uneven racks and round trips of 12 and 70 ms. Loss is 0.1%, and 3% at one host in 500, at least one.

### 40 GB to 5,000 receivers

```sh
build/treecast-sim run --receivers 5000 --sites 3 --site-rtt 12ms,70ms --size 40GB \
    --loss 0.1% --burst-length 4 --lossy-hosts 10 --coalesce 2ms --threads 14 --series 5s \
    --fault 60s:kill:root-head --fault 120s:kill:rack=20 --fault 140s:start:rack=20 \
    --fault 200s:kill:busiest-head --fault 240s:pause:root-head=1 --fault 245s:resume:root-head=1
```

Links have 1 Gbit/s, so T1 is 320 s. MTU, run size, stripes and timeouts are the defaults. `--coalesce` lets a node's packets wait
up to 2 ms. The simulation takes 25 minutes on 16 cores with jemalloc preloaded.

| Figure | Result | Goal |
| --- | --- | --- |
| Time to the verdict | 407.3 s (1.27 T1) | 900 s required, met; 1.25 T1, missed |
| Completion, p50 / p99 / max | 350.2 / 352.5 / 407.2 s | |
| Last receiver that no fault targeted | 352.5 s (1.10 T1) | 1.25 T1 |
| Longest stall of such a receiver | 2.0 s, at start-up | 10 s |
| Ejected | The two killed heads | No healthy receiver |
| Packets/s at the sender, mean / peak over 1 s | 94 / 275 | 500 |
| Repair bytes that heads sent | 99.97% | 99% |
| Wire bytes into each remote site (x data) | 1.06 | 1.1 |
| Busiest head sent (x data) | 0.81 | |

The run shows two weaknesses:

- The restarted rack of 44 receivers determines the verdict, because its links have no spare rate until the sender finishes.
- After the paused root head resumes, the whole fleet slows to as little as 610 Mbit/s, for about 40 s.

### 50 to 50,000 receivers

```sh
python3 -m bench.scaling /tmp/scaling --threads 10 --plot journal/images/scaling.svg
```

The sweep pushes 100 MB on 400 Mbit/s links, so T1 is 2 s. A root head is killed at 2 s. It departs from the defaults with MTU 9000
and `--eject-after 8s`. The verdict waits for that ejection, and the means include the wait. All eight pushes are delivered,
and none ejects a healthy receiver.

![Time and load against the receiver count](images/scaling.svg)

| Tree | Receivers | Survivors, p50 / p99 / max (s) | Verdict (s) | Longest stall (s) | Sender, mean / peak (packets/s) | Sender's share of repairs | Busiest head sent (x data) | Into a remote site (x data) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Striped | 50 | 2.5 / 3.1 / 3.1 | 10.7 | 0.9 | 51 / 261 | 2.04% | 0.04 | 1.03 |
| Striped | 500 | 2.7 / 2.8 / 3.0 | 10.8 | 0.9 | 55 / 281 | 0.24% | 0.06 | 1.02 |
| Striped | 5,000 | 4.9 / 4.9 / 5.0 | 10.8 | 2.1 | 74 / 203 | 0.02% | 0.06 | 1.05 |
| Striped | 50,000 | 8.7 / 8.7 / 9.1 | 17.9 | 17.8 | 123 / 194 | Under 0.01% | 0.63 | 1.30 |
| Classic | 50 | 4.2 / 5.3 / 5.3 | 10.8 | 1.8 | 39 / 101 | 2.11% | 2.67 | 1.01 |
| Classic | 500 | 4.5 / 5.1 / 5.2 | 10.8 | 1.9 | 49 / 110 | 0.26% | 2.12 | 1.04 |
| Classic | 5,000 | 12.3 / 14.1 / 14.4 | 14.4 | 3.0 | 88 / 125 | 0.06% | 6.92 | 1.08 |
| Classic | 50,000 | 14.1 / 14.4 / 14.8 | 19.7 | 19.6 | 110 / 149 | Under 0.01% | 2.85 | 1.29 |

Direct feedback is a model, not a run: all reports and requests of the classic tree, counted at the sender. It is 305,000
packets/s at 5,000 receivers and 1.1 million at 50,000.

These goals are missed:

- No run reaches 1.25 T1. Start-up and the failover take longer than so small a push.
- At 50,000, confirmation stalls for over 10 s. The sender admits 3,000 to 4,000 members a second, so the last ones hold the data long
  before they may claim it.
- At 50,000, 1.3 copies enter a remote site. The likely cause is the roster, whose 1.35 MB each member fetches by unicast.
- At 50, the sender sends 2% of the repairs.

### Start-up, completion and mass restart

```sh
build/treecast-sim run --receivers 50000 --lossy-hosts 100 --sites 3 --site-rtt 12ms,70ms --size 100MB \
    --link-rate 400mbit --mtu 9000 --loss 0.1% --eject-after 45s --coalesce 2ms --threads 10 --series 1s \
    --fault 1s:kill:leaf --fault 20s:kill:all --fault 22s:start:all
```

One dead receiver keeps the push open until all are restarted. Both pushes are delivered without an ejection.

| Peak at the sender (packets in one second) | 5,000 receivers | 50,000 receivers |
| --- | --- | --- |
| Start-up | 143 | 177 |
| Sending | 271 | 276 |
| Completion | 76 | 109 |
| Mass restart | 85 | 117 |

With 50,000 receivers, 2.1 copies of the 100 MB entered the farther site in this run; with 5,000, 1.06.

### Prediction for 260 machines

```sh
build/treecast-sim run --receivers 1300 --receivers-per-host 5 --sites 3 --site-rtt 12ms,70ms --size 1GB \
    --mtu 59900 --link-rate 580mbit --loss 0.1%
```

| Push | Verdict, simulated (s) | Measured (s) | Sender, simulated (packets/s) | Measured (packets/s) |
| --- | --- | --- | --- | --- |
| Multicast; measured through the fan-out layer | 15.0 | 68.3 | 110 | 109 |
| `--data-path relay` | 19.8 | 60.4 | 132 | 123 |
| `--max-rate 60mbit --eject-after 30s --fault 30s:kill:root-head` | 134.4 | 139.5 | 45 | 98 |

The capped prediction is within 4%, although the measured push had more faults. The uncapped ones are 3 to 4.6 times too
fast, probably because each machine's five receivers shared one core. On the median machine, treecast's processes used 17
CPU-seconds by multicast and 23 by relay, more than the whole predicted time. That explains about a third of the measured
time. The share of the machines' user-space network tunnel and virtual disk was not measured.

## Fleets

`python3 -m tools.fleet` ([acceptance-test.md](../docs/acceptance-test.md)) on one-core virtual machines in three sites, with round trips of
12 to 70 ms and `--mtu 59900`. The fan-out layer stands in for multicast and drops 0.1%, and 3% on five links; relay runs have no
injected loss. A user-space tunnel shares each core, speeds differ twofold between machines, and processes pause for up to 5 s.
The tables are measured, one run each. Every delivered copy matched the source's SHA-256, and no verdict was wrong.
[journal/fleet-runs.md](fleet-runs.md) has the details, and the runs on 30, 260 and 500 machines.

| Run | Machines, receivers | Commit | Verdict (s) | Mbit/s | Completion p50 / p99 / max (s) | Ejected: faulted, healthy | Longest healthy stall (s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 GB | 1,000, 5,000 | d8edc18 | 86 | 93 | 55 / 62 / 86 | 0, 0 | 5.4 |
| 1 GB by relay | 1,000, 5,000 | d8edc18 | 67 | 119 | 63 / 66 / 67 | 0, 0 | 4.8 |
| 1 GB with faults, capped at 60 Mbit/s | 1,000, 5,000 | d8edc18 | 138 | 58 | 138 / 138 / 138 | 6, 0 | 4.4 |
| 100 Mbit/s stream for 120 s (**failed**) | 1,000, 5,000 | d8edc18 | 151 | 79 | 120 / 130 / 151 | 5, **30** | **17.7** |
| 200 Mbit/s stream for 120 s | 999, 999 | d8edc18 | 120 | 200 | 120 / 120 / 120 | 1, 0 | 9.5 |
| 6 GB, verified after a power cut; the sender had 4 cores | 31, 31 | d9d5ddb | 130 | 369 | 104 / 130 / 130 | 0, 0 | 6.0 |

| Run | Sender packets/s, p50 / max | Repairs from heads | Copies into a remote site | Sender CPU (s/GB), memory (MB) | Receiver CPU (s/GB), p50 / max | Receiver memory (MB), p50 / max |
| --- | --- | --- | --- | --- | --- | --- |
| 1 GB | 188 / 220 | 99.99% | 1.00 | 7.8, 77 | 2.8 / 11.7 | 38 / 184 |
| 1 GB by relay | 134 / 149 | 100% | 0.98 | 6.6, 121 | 4.2 / 7.3 | 83 / 150 |
| 1 GB with faults | 175 / **529** | 99.99% | 1.04 | 12.3, 103 | 3.8 / 8.1 | 40 / 75 |
| 100 Mbit/s stream | 152 / 205 | 99.98% | 1.00 | 10.4, 120 | 4.2 / 9.8 | 59 / 179 |
| 200 Mbit/s stream | 48 / 144 | 99.94% | 1.00 | 4.5, 127 | 3.3 / 5.0 | 50 / 184 |
| 6 GB | 109 / 213 | **95.1%** | 1.00 | 6.0, 209 | | |

Copies into a site are a lower bound, because unicast data that leaves the site or is lost in it is subtracted from what enters it.
The figures of 1.00 cover group data only.

The faults were a destroyed machine with a root head, a rack's power cut, a congested link in front of 300 receivers, and one receiver
below the floor. Exactly the destroyed and the slow receivers were ejected. Healthy and congested ones took 1.03 T1, and the restarted
rack 1.04 T1. In both streams, a root head was killed, `--buffer` was 400 MB, and the producer was never over 0.3 s late.
At 200 Mbit/s, the median reader's latency was 0.10 s at p50 and 2.0 s at p99.

40 GB in 15 minutes needs 356 Mbit/s. Extrapolated, the 31 machines would take 867 s, and the 1,000 machines 45 to 57 minutes, because
five receivers share each core and the verdict waits for the slowest. These runs thus show the verdict, feedback and repair at
5,000 receivers, and the deadline's rate at 31. Only the [simulator](#simulated-scale) shows both together.

Missed goals:

- **200 Mbit/s to 5,000 receivers.** Five receivers and their readers saturate the slower cores, so 100 Mbit/s were offered, and that
  run failed. On eight machines with no idle time, 30 receivers or their readers fell a whole buffer or spool behind and were ejected;
  26 were readmitted. Ten receivers stalled for over 10 s; they fell behind 44 s after the head failed, while their two machines had the
  fleet's highest steal time. The slowest reader was 109 s late. It was not repeated.
  On 30 overloaded machines, `--min-rate 0` slowed a stream from 200 to 96 Mbit/s with no such ejection and stalls of at most 7.2 s.
- **356 Mbit/s and 1.15 T1 at 5,000 receivers.** The uncapped pushes took 4.5 and 3.6 T1. That T1, 18.9 s, is from the slowest disk
  of 260 machines, and ignores CPU.
- **At most 1.1 copies into a site when machines are saturated.** On 30 machines at d8edc18, a push measured 1.3 and overloaded
  streams 1.4 and 1.9.
- **At most 500 packets/s.** The second after the destroyed machine's ejection had 529.
- **Over 99% of repairs from heads in small fleets.** Five runs on 30 or 31 machines measured 95.1% to 98.3%.
