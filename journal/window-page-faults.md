# Page faults in the receive window

All figures are from real processes on one virtual machine. Other jobs used its remaining CPUs and its memory.

## Problem

`stream-head-crash --tree classic` usually stalled 1.6 s, but 3.5 and 8.7 s beside other tests. The promise is 10 s.
The log of the worse run showed live parents that "do not answer", so the first guess was a failover timeout that is too short under load.

On 6 CPUs, of which the scenario uses 5.5, it stalled 6.3, 6.9 and 8.5 s with no competitor. From the crash on, receivers went up to
1.8 s between two rate samples. `perf` put 60% to 80% of all CPU time, for six seconds, in `clear_page_erms` below a huge page fault.

An orphan keeps receiving the group's data but gets no repairs, so its window grows by 25 MB/s, in blocks of one huge page.
On this machine, a loop that touches new memory gets 113 to 137 MiB/s in huge pages, and 1,480 to 1,890 MiB/s in small ones.
Huge pages that were just freed give 13,000 MiB/s. So the cost is probably the hypervisor's, for memory that it has yet to back,
and it varies with what ran before.

A block thus cost the event loop 15 ms, and 31 orphans needed 6 CPUs for page faults alone. They answered late, their new children
left them, the gaps stayed open, and the windows grew further.

## Options

| Window blocks | Stall on 6 CPUs (s) | `unshaped` by relay, 12 CPUs (s) | `8x1gbit-loss5` by relay, 1 GB (s) | Its heads' CPU (s/GB) |
| --- | --- | --- | --- | --- |
| Huge pages | 6.3, 6.9, 8.5; a fourth run ejected two healthy members | 6.8, 7.4, 7.6, 8.3 | 10.6 (9.5-11.0), 8 runs | 8.8 |
| Small pages. Kept | 1.2, 1.3, 1.3 | 2.9, 3.0, 3.1, 3.2 | 9.9 (9.7-10.3), 5 runs | 9.3 |

Blocks are pooled, so only a growing window takes faults. Where huge pages are cheap, small ones cost about 0.1 s of CPU more
to fill the largest window (computed from the rates above).

## A starved event loop

The long silences had a second cause. A turn of the event loop read up to 4 MB, and a late turn then drained the socket for 100 ms of CPU time
before it answered anyone. With a small share of a CPU, that took seconds, so every starved head seemed dead.
Now a read ends after 20 ms, and the drain after 100 ms of elapsed time.

The same scenario with small pages, on 6 CPUs that it shares with busy loops. The two versions ran at the same time, on separate CPUs.

| Busy loops | Limit | Stall (s) | Longest time between rate samples (s) | Share of the producer's rate |
| --- | --- | --- | --- | --- |
| 12 | CPU time | 3.0, 4.2 | 0.8, 2.6 | 0.92, 0.98 |
| | Elapsed time. Kept | 2.3, 3.7 | 0.7, 0.8 | 0.90, 0.99 |
| 24 | CPU time | 4.8, 5.1, 5.1, 5.3, 7.3, 7.8 | 1.6 to 3.4 | 0.66 to 0.72 |
| | Elapsed time. Kept | 3.6, 3.6, 3.8, 4.2, 4.4, 6.1 | 0.8 to 1.7 | 0.61 to 0.69 |

With huge pages and the CPU time limit, one run beside 24 busy loops stalled for 11.2 s.

The new limits are no cure for a lack of CPU. With 15 ms of computation added to each new block and a simulator running on the same CPUs,
two runs stalled for 10.6 and 11.0 s without them, and 12.5 and 12.6 s with them, although silences above 0.8 s fell from about 500 to 16 and 82.

## What remains

With both changes, one run alone on 12 CPUs stalled for 1.0 s. But three runs on 6 CPUs, each beside a second run with its own 16 GB of spools on a tmpfs,
stalled for 2.5, 4.4 and 4.9 s, and reached 83% to 90% of the producer's rate. In the two that were examined, the longest stall came 30 s after the crash, in both at once,
while receivers named storage as their limit. Small pages are probably slow too once the machine has no backed memory left; that was not verified.
