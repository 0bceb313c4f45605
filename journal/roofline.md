# The roofline of each role

## Problem

Without a rate limit, 4 receivers got 5.2 Gbit/s by multicast and 4.1 by relay, against a goal of 10. A leaf cost 2.65 CPU
seconds per GB and a head 3.23, against 0.8 and 1.2. Multicast to 8 receivers at 1 Gbit/s took 1.13 to 1.24 T1.

The last figure was partly the testbed's (testbed-capacity.md). The other goals are still missed.

Figures are from `bench.compare unshaped` (2 GB) on 12 vCPUs of a shared AMD Zen 5 virtual machine, or, where marked, on 16
of an otherwise idle Zen 3. Versions ran alternately. Memory was filled before each run, which alone took the old binary
from those figures to 5.2-6.6 Gbit/s, 1.9-2.1 s/GB for a leaf and 2.5-2.6 for a head. The host supplies untouched memory
at about 100 MB/s, so a growing window stalls the event loop, and the rate controller reads that as queueing.

## Profile

`perf record -F 1999 -g`, one run each, in CPU seconds per GB. The first three columns are from commit ed31472, with other
load on the CPUs. The last is `8x1gbit-loss1` by relay, before the shorter per-packet path.

| Cost | Sender | Leaf | Head | Head, 1% loss, no GRO |
| --- | --- | --- | --- | --- |
| AES-GCM | 0.16 | 0.16 | 0.30 | 0.34 |
| Multi-buffer SHA-256 of chunks | 0.47 | 0.45 | 0.46 | 0.45 |
| OpenSSL on the hash thread (signatures, serial SHA-256) | 0.09 | 0.16 | 0.16 | 0.16 |
| SHA-256 of whole files | 0.73 | | | |
| Chunk boundaries | 0.28 | | | |
| `pread` or `pwrite` on tmpfs | 0.37 | 0.77 | 0.81 | 0.79 |
| `recvmmsg` | | 0.17 | 0.19 | 1.20 |
| `sendmmsg` | 0.20 | | 0.15 | 0.74 |
| Software interrupts (the virtual network) | 0.27 | 0.09 | 0.32 | 2.97 |
| The rest: packet handling, copies in user space, page faults, wake-ups | 0.37 | 0.34 | 0.63 | 1.28 |
| Total | 2.94 | 2.14 | 3.02 | 7.93 |
| Of that, the event loop | 0.69 | 0.59 | 1.35 | 5.83 |
| The busiest worker thread | 0.80 | 0.86 | 0.95 | 1.19 |

The fan-out layer was profiled earlier, at 0.55 s per GB delivered: 0.20 in `sendmmsg` and 0.15 in `futex`.

## Per byte and per packet

Cycles are CPU time at the nominal 2.6 GHz; the machine has no cycle counter. The floor adds up the cryptography, chunking
and kernel copy routines; the layer's is a bare send (fanout-layer.md). Calls and wake-ups are counts of the
`raw_syscalls:sys_enter` and `sched:sched_switch` tracepoints over all threads, at 700,000 packets per GB. Floors and counts
predate the changes below.

| Role | Copies per byte | Floor: s/GB, cycles/byte | Profile | System calls per packet | Wake-ups per packet |
| --- | --- | --- | --- | --- | --- |
| Sender | 3: file to frame, to batch, to socket | 1.8, 4.8 | 2.94, 7.6 | 0.043 | 0.007 |
| Leaf | 3: socket to buffer, to window, to file | 0.8, 2.1 | 2.14, 5.6 | 0.021 | 0.003 |
| Head | 3, and 2 for each relayed byte | 1.1, 2.9 | 3.02, 7.9 | 0.037 | 0.004 |
| Fan-out layer | 2 on input, and 1 for each receiver | 0.12, 0.3 | 0.55, 1.4 | 0.029 | 0.008 |

## Kept

Each row compares one change with the version before it: median and range of three runs, unless stated.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Prefetch the next packet's bytes when sending (separate series) | Sender's event loop, s/GB | 0.91 (0.87-0.96) | 0.81 (0.80-0.92) |
| A second write job waits behind the first | Multicast, s, five runs | 3.04 (2.58-3.51) | 2.49 (2.27-2.93) |
| | The same on Zen 3, three runs | 3.22 (3.08-3.88) | 3.34 (3.29-3.80) |
| No deferred verification in the first 32 MiB | 200 MB by multicast, s, 15 runs | 0.62 (0.51-0.98) | 0.53 (0.52-0.74) |
| Shorter per-packet path: clock, session cache, `RangeSet` | Head's event loop on Zen 3, s/GB | 1.88 (1.78-1.95) | 1.67 (1.48-1.98) |
| | A leaf's | 0.93 (0.89-1.13) | 1.02 (0.90-1.17) |
| SHA instructions instead of AVX2 lanes | Leaf's hash thread on Zen 3, s/GB | 1.09 (1.08-1.20) | 0.62 (0.61-0.64) |
| | The whole leaf | 2.73 (2.56-2.90) | 2.18 (2.15-2.23) |
| Set a small file's attributes through its descriptor | `small-files`, s | 7.02 (6.89-7.34) | 5.84 (5.60-6.42) |

- The write thread idled while its completion passed through the event loop. On Zen 3 the sender is the limit instead.
- During start-up, 4 MiB of deferred bytes exceeded the receiver's lag allowance, so it reported a storage rate of zero.
  Seven of the 15 runs took 0.88 s or more before, and none after.
- The per-packet path's gain is within the noise. Only the clock's 0.025 s/GB certainly left the profile.
- Without AVX-512, IPsec-MB selects its AVX2 SHA-256. On Zen 3 that takes 0.66 s/GB, OpenSSL 0.69, and the library's SSE
  functions, which use the SHA instructions, 0.35. Only a second processor revealed this. On Zen 5 the three take 0.53,
  0.78 and 0.60, and AVX-512 0.32. Intel processors were not measured.

## Not kept

| Attempt | Result |
| --- | --- |
| Huge tmpfs pages through `MADV_COLLAPSE` | A lone writer fell from 0.77 to 0.45 s/GB, but the push took 3.58 instead of 2.73 s. Each call waits for work on other CPUs under a global mutex. With 32 MiB per call it took 3.52 instead of 2.49 s. |
| A tmpfs mounted with `huge=always` (an earlier commit) | 0.4 s/GB less, and no time. |
| Our own 16-lane AVX-512 SHA-256, with prefetching | 0.33 s/GB by GCC and 0.30 by clang, against IPsec-MB's 0.32. The guess that the lanes idle or wait for memory was wrong. |
| libsodium for Ed25519 | 74 instead of 125 us per frame: 0.05 s/GB, for another dependency. |
| `readdir` instead of `directory_iterator` | 0.1 s less CPU for 100,000 files, and no measurable time. |
| A sender's cache of 192 instead of 96 MiB, or a read-ahead of 24 instead of 64 MiB | With either, the sender stopped reading its source twice for lagging receivers (two of three runs before). Multicast on Zen 3 took 3.05 (2.93-3.60) and 3.37 (3.30-3.37) instead of 3.46 s (3.21-3.82), within the noise. |

Decrypting into the window and sealing from the frame were not built: with prefetching, those copies cost 0.03 to 0.08 s/GB.

`imb_aes_gmac_update_256_avx_gen4` in the hash thread's profile once looked like AES without VAES. The library is stripped,
and that is the nearest exported symbol before its AVX-512 SHA-256.

## epoll or io_uring

Commit df63506 receives with multishot `recvmsg`, 64 provided buffers and deferred task work; the next commit reverts it.
It still waits in `epoll_wait`, which is 1% of the event loop's time, and sends with `sendmmsg`.

| A receiver's event loop, s/GB | `recvmmsg` | io_uring |
| --- | --- | --- |
| `unshaped`, with GRO | 0.56 (0.55-0.58) | 0.63 (0.59-0.65) |
| 800 Mbit/s to 4 receivers, 1% loss, no GRO | 2.63 (2.50-2.73) | 2.69 (2.45-3.09) |

The work is inside the socket layer, which both share. The unshaped push took 2.62-2.67 s with `recvmmsg` and 2.35-2.55 s
with io_uring, but the former ran first in each round, and took 2.27-2.93 s in another series. `recvmmsg` stays: it costs no
more CPU, needs 1 MiB of buffers instead of 4 MiB per socket, and runs before Linux 6.1.

direct-io.md and crypto-libraries.md have the other two comparisons.

## The remaining distance

- **CPU.** The goals of 0.8 and 1.2 s/GB equal the floor. A leaf's cryptography alone takes 0.77. Only 0.17 of its 0.77 in
  `pwrite` is the copy; the rest allocates and accounts 4 KiB pages. With direct writes to ext4, that thread takes 0.3.
- **Multicast.** Undisturbed pushes take 2.3 to 2.8 s (5.7 to 7.0 Gbit/s). Their traces show 0.35 s of start-up, about 8.3 Gbit/s,
  and 0.1 s until the verdict. The limit is the receivers' write thread. The sender's serial SHA-256 and its reading thread,
  at 0.8 s/GB each, would be next, at 10 Gbit/s. On Zen 3, the sender's event loop (1.2 to 1.35 s/GB) holds the push to 5.2 Gbit/s.
- **Relay.** A head opens, seals and sends on one thread. Its 1.15 to 1.35 s/GB allow 6 to 7 Gbit/s; an undisturbed push took 2.97 s.
- **Without GRO.** The kernel takes 1.7 us to hand over each packet, and the virtual network another 4 us.
- **100,000 small files.** The link needs 3.4 s. About 0.7 s pass before data flows, mostly in the sender's scan, and each
  receiver's sync thread needs 0.8 s, mostly to check every file before it publishes.
- **The whole gain was not isolated.** Five alternating runs of commits 9519c1d and ed31472 met other load on their CPUs, and
  took 2.3 to 7.9 s. Their median s/GB were 3.11 and 2.93 for the sender, 2.18 and 2.08 for a leaf, and 2.91 and 2.81 for a head.

## The distance from T1 on shaped links

Multicast missed 1.08, 1.10 and 1.15 T1 by up to 0.3 s. The guess was that rate control took most of it. Sampling the shapers'
counters (docs/benchmarking.md) showed otherwise. These are milliseconds beyond T1 = 20 s on a receiver's link, from one run
each of commit d4bef44, on 10 vCPUs of a shared virtual machine.

| Case | Start | Ramp | Headers | Lost | Other | Idle | Tail |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `32x100mbit-loss0` | 131 | 64 | 1,324 | 0 | 77 | 69 | 43 |
| `32x100mbit-loss5` | 318 | 55 | 1,324 | 1,129 | 129 | 112 | 273 |
| `8x1gbit-loss0` | 56 | 115 | 1,324 | 0 | 60 | 1,751 | 42 |

The device's own counter had shown 1.04 x the data, because it counts an offload batch's headers once. The shaper's shows 1.07.

### Changes

Simulated figures are the median and range of 20 seeds, for 100 MB to 32 receivers. The others are from three alternating runs.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A 9-byte instead of a 19-byte sealed header on data packets (149 ms, computed) | `32x100mbit-loss5`, s | 23.35 (23.24-23.39) | 23.21 (23.14-23.31) |
| Repeat a report with a registration or publication twice | Simulated start at 5% loss, ms | 258 (92-361) | 147 (89-694) |
| | The tail | 230 (105-355) | 181 (109-431) |
| Answer the parent's offer at once, not after the request spacing of 61 ms | Simulated start without loss, ms | 82 (82-87) | 29 (29-39) |
| Repeat a joining request after 15 instead of 100 ms | Simulated start at 5% loss, ms | 116 (89-252) | 59 (49-181) |
| The last three together | `32x100mbit-loss5`, s | 23.21 (23.14-23.31) | 22.85 (22.82-23.08) |
| Wait for the interface's queue (a prototype with `IP_RECVERR` always on) | 60 MB to 32 at 100 Mbit/s, s | 5.40 (5.39-5.67) | 5.30 (5.29-5.30) |
| | 600 MB to 8 at 1 Gbit/s, s | 5.95 (5.87-6.02) | 5.33 (5.32-5.33) |

- The short header only omits bytes that the recipient already has. A process's session ids became consecutive, so that a
  session change loses no packet. That leaves the expected number of repeated nonces unchanged (design-review.md).
- With 20,000 simulated receivers, the repetitions raise the sender's peak from 165 to 194 packets per second, and 1 kB takes
  4.1 instead of 4.5 s. With 5,000 it takes 2.1 instead of 1.9 s.
- The rate overshoots at the start, and the sender's own queue dropped the excess while `sendmmsg` reported success. At 1 Gbit/s
  every receiver then lacked 20 MB for 1.5 s, so its window grew to 120 MB, and its queueing delay reached 120 ms. This host supplies
  untouched memory slowly, so the gain will be smaller elsewhere. A bottleneck further along the path still drops the overshoot.
- Beside a TCP flow, three of six runs before that change left TCP 2.4% of the link. Eight runs after it left 19% to 27%.
- In a queue of three packets, the retries took every slot, and heartbeats were lost: 6 receivers changed parents 116 times instead of
  never. Retrying unicast batches too left 23 changes, which are unexplained. The push takes 22 instead of 27 s.

### Attempts

| Attempt | Result |
| --- | --- |
| Reset the repair back-off when the oldest gap closes | The simulated tail at 5% loss fell from 149 to 143 ms (100 seeds), and the total did not. |
| That, and a back-off factor of 1.25 instead of 2 | 123 ms, but 30% more requests on a congested link, and a scenario test's busiest head exceeded its limit. |
| No huge pages in the receive window | The 600 MB took 5.41 s (5.39-5.57). It confirmed the page faults, but left their cause. |

A shorter tag or transfer tag was not built, because each weakens a check.

### Result

Commit 36d52c3, which also has a new cross-traffic estimator. Three runs each; the parts are the median run's.

| Case | T1 | Start | Ramp | Headers | Lost | Other | Idle | Tail |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `32x100mbit-loss0` | 1.077 (1.076-1.078) | 95 | 50 | 1,175 | 0 | 73 | 72 | 71 |
| `32x100mbit-loss1` | 1.088 (1.087-1.090) | 114 | 43 | 1,175 | 215 | 91 | 52 | 67 |
| `32x100mbit-loss5` | 1.139 (1.139-1.146) | 150 | 46 | 1,175 | 1,121 | 132 | 48 | 117 |
| `8x1gbit-loss0` | 1.073 (1.073-1.075) | 75 | 110 | 1,175 | 0 | 52 | 14 | 44 |
| `8x1gbit-loss1` | 1.107 (1.094-1.594) | 75 | 114 | 1,175 | 215 | 61 | 417 | 88 |
| `8x1gbit-loss5` | 1.147 (1.140-1.167) | 65 | 128 | 1,175 | 1,118 | 62 | 201 | 188 |

`8x1gbit-loss1` kept 8 of the 10 CPUs busy. Its slowest run had a tail of 9.4 s, and a run of `8x1gbit-loss5` at d4bef44 had one of
13 s. Pausing one receiver for 1.6 s reproduces that. It falls out of its window and leaves the group, but the testbed's bridge has no
IGMP snooping and keeps filling its link, so it catches up at 60 to 90 Mbit/s until the sender has finished. In one run with snooping and a
querier, it reached 930 Mbit/s after the bridge's leave latency. Storing data beyond the window would remove the dependence, and was not built.

## CPUs for the benchmarks

1 GB by relay in `8x1gbit-loss1` took 1.37 T1 (1.33-1.68) on 7 CPUs and 1.16 (1.14-1.17) on 12, with 8.9 busy. The 1 Gbit/s
cases therefore have 10 CPUs, the 100 Mbit/s cases 8, and `unshaped` 16.

## Stripe count (simulated)

    treecast-sim run --receivers 32 --data-path relay --link-rate 100mbit --loss 1% --size 250MB --stripes K --seed S

| Stripes | Time / T1, seeds 1 to 3 | Busiest head's bytes / data | Control messages |
| --- | --- | --- | --- |
| 1 | 4.12 (3.23-4.34) | 4.31 | 273,000 |
| 4 | 1.10 (1.10-1.11) | 1.08 | 174,000 |
| 8 | 1.13 (1.13-1.14) | 1.08 | 216,000 |
| 16 | 1.16 (1.15-1.18) | 1.09 | 304,000 |

One tree is limited by its busiest head's link. Four stripes already balance the load, and are the fastest at this size.
The default stays 8: the stripe count also bounds a head's children, so 4 deepens a large fleet's trees, and that cost
was not measured.
