# The CPU cost of relaying and back-fill

## Problem

On a saturated two-core host in back-fill, the network thread took 36% of the CPU time, of which cryptography was 2.5%. The rest was
spread over the polls of each loop turn. The `read` thread took up to 21%, half of it in page allocation.

## Method

Twelve receivers behind the fan-out layer, on four vCPUs of a machine that also ran builds. Figures are CPU s/GB for each receiver.
The machine's speed varied by a factor of 1.3 between rounds, so only differences within a round count. Each switch was set by itself.

## Wake-ups

Relay at 100 Mbit/s with 1,500-byte packets, and at 500 Mbit/s with 59,900-byte packets; one run each.

| Change | Network thread at 100 Mbit/s | Sleeps per MB | With jumbo packets | Sleeps per MB | Kept |
| --- | --- | --- | --- | --- | --- |
| None | 12.4 | 87 | 2.7 | 8.7 | |
| The coalescer counts a jumbo packet as several | 12.8 | 81 | 2.5 | 6.5 | Yes |
| That, and completions wait for the coalescer too | 12.6 | 77 | 2.7 | 6.4 | No |
| 2 ms of slack on the bindings' pacers, unless loss limits the path | 10.5 | 48 | 2.7 | 5.5 | Yes |
| 2 ms of slack on requests | 13.0 | 90 | 2.5 | 6.7 | No |
| Batches of 2 ms of the rate of all stripes, unless loss limits the path | 9.7 | 61 | 3.1 | 8.1 | No |

With both kept changes, three alternating runs at 100 Mbit/s gave 10.6, 11.1 and 11.1 against 12.2, 12.6 and 13.2.

Larger batches save the most CPU time, but failed in the simulator. On seeds 7001 to 7040, the verdict's geometric mean rose from 1.140
to 1.163, and the longest flood from 6.5 to 17 s. The probable cause is that the estimator does not expect such bursts; that was not
examined. The pacers' slack alone scored 1.136, with a longest flood of 6 s.

### Larger batches, limited by the sender's rate

A stripe's estimate can be far above what it carries, so a second attempt sized batches by the lower of the estimate and the stripe's
share of the sender's rate. It was not adopted either.

| A batch covers this much of a stripe | 2 ms (kept) | 8 ms | 20 ms | 0.1.0 |
| --- | --- | --- | --- | --- |
| Simulated verdict by relay, seeds 9001 to 9050 | 1.078 | | 1.092 | |
| The same, seeds 9101 to 9260 | 1.110 | 1.109 | | |
| Simulated `saturated-stream-relay`: copies offered to a host | 1.02, 1.03, 1.03 | 1.03, 1.10, 1.07 | 1.13 | |
| Real `32x100mbit-loss1` with 100 MB on 12 vCPUs, alternating: T1 | 1.131, 1.126, 1.135 | 1.143, 1.133, 1.160 | | |
| Busy CPUs in those runs | 8.6, 8.9, 8.0 | 7.6, 7.4, 7.3 | | |
| Network threads in two profiled runs: thousands of kernel / user samples | 39.5 / 14.5 | | 27.8 / 15.3 | 20.9 / 12.0 |

Batch size thus explains about half of the network thread's extra CPU time over 0.1.0, all of it in the kernel. Batches of 8 ms save
12% of the CPU time and cost 1.3% of the transfer time, so they pay only where the CPUs are saturated. Jumbo packets are whole runs already.

## Reads

One thread on ext4, with a cold cache and one `open` for each read; two runs, CPU s/GB.

| Reads | Buffered | `RWF_DONTCACHE` | `O_DIRECT` |
| --- | --- | --- | --- |
| 60 KiB of every 480, as for one stripe | 2.2, 2.8 | 2.3, 3.3 | 1.8, 1.4 |
| 60 KiB, consecutive | 0.36, 0.43 | 2.5, 1.6 | 2.0, 1.0 |
| 1 MiB, consecutive | 0.49, 0.44 | 0.64, 0.56 | 0.22, 0.20 |

The cost is per request to the device, so direct reads pay only if dense requests become large loads. The sender's rule for that moved
into `ReadCache`, where receivers share it. Their cache grew from 8 to 16 MiB, because one child's read-ahead takes 4 MiB.
An open descriptor is not kept: it would serve a replaced file's old contents.

In a push of 300 MB at 605 Mbit/s to disks, with six members that start 3 s late:

| Changes, cumulative | `read` thread | Network thread | GB read per GB received |
| --- | --- | --- | --- |
| None | 0.58, 0.49, 0.23 | 3.1, 2.7, 1.9 | 0.11, 0.10, 0.11 |
| Fewer wake-ups, and read-ahead in groups of four runs | 0.33, 0.25, 0.22 | 2.5, 2.6, 1.9 | 0.09, 0.07, 0.09 |
| Blocks of 512 KiB for dense requests | 0.32, 0.24, 0.23 | 2.3, 2.0, 1.8 | 0.16, 0.14, 0.15 |
| Direct reads | 0.32, 0.23, 0.12 | 2.3, 1.9, 1.7 | 0.15, 0.13, 0.08 |

The last two steps are within the noise for the `read` thread. They stay because old data no longer displaces the page cache of jobs.

## No gain

`bench.compare 32x100mbit-loss1 --tools treecast-relay --size 120MB` on 12 vCPUs, alternating with 0.2.0: a head took 20.5, 21.6 and
22.8 s/GB against 19.8, 22.1 and 22.0. The sender took 14.4, 16.0 and 17.6 against 17.9, 19.4 and 19.2. Times were equal within 0.6%.

Ten receivers on one CPU, forced to 600 Mbit/s on tmpfs, took 13.2, 17.5 and 10.6 s, against 19.2, 14.6 and 10.3 s. There a loop turn
already handles about 350 kB, and hashing, copying and writing take the time.
