# The fan-out layer

The layer stands in for a network, so every loss or delay that it adds by itself falsifies an experiment. The figures
are from `fanout_benchmark` on a 32-vCPU AMD EPYC virtual machine, which other jobs shared (load average 13 to 99,
the benchmark's own processes included). Three runs each, unless stated.

## One header per batch

With GSO, every segment needs its own header for the source address. A run of 64,768 bytes in 44 packets, with 32 more
bytes on each, exceeds the 65,507 bytes of one send, and the caller could no longer seal packets back to back.
An endpoint and its daemon are on one machine, where the MTU is 65,536, so a batch travels as one datagram with one
header. Dropped packets are skipped with an iovec list.

I expected that to be faster than GSO, too. It is not: a bare loop on one core sent 64,768 bytes at 0.119 to 0.123 s/GB
as one datagram, and at 0.122 to 0.171 s/GB with GSO and GRO. The gain is in size limits and simplicity.
That 0.12 s/GB is the roofline for any design that copies once per receiver.

## Cost

| Case | Daemon CPU, s per GB delivered |
| --- | --- |
| Bare send, one core, hot cache, no wake-up | 0.12 |
| 32 receivers at 1% loss, everything on one core | 0.219 to 0.224 |
| 32 receivers at 1% loss, 16 threads | 0.54 to 0.64 |
| 300 receivers, 16 threads | 0.51 to 0.65 |
| 2,000 receivers, 16 threads | 0.81 to 0.83 |
| Forest, 5 receivers a daemon, 59,900-byte packets, one core | 0.42 to 0.47 |
| The same at 1,500 bytes (with GRO on loopback; a network without GRO costs more) | 0.54 to 0.56 |

In one profile of the threaded case, the kernel's copy in the sending threads had 39% of all samples, and their
interrupt-enabling unlocks (which I attribute to wake-ups of other cores) 16%. No function of ours was in the top 16.
`MSG_ZEROCOPY` copies on loopback. Splicing from a memory file should avoid the copy, and is untried.

## Keeping the daemon from being a hidden queue

300 receivers, 100 MB offered at 20 Gbit/s:

| Design | Longest wait for a sending thread | Result |
| --- | --- | --- |
| No flow control | 640 to 860 ms | 39 to 47% delivered, 1 s after the source had finished |
| Pause message when a thread is 8 MiB behind | 700 to 1,440 ms | 100% in 3.2 to 4.2 s |
| Credit: the source is at most 1 MB ahead | 85 to 120 ms | 100% in 4.8 to 6.3 s |

The first two were run alternately. The third ran later under several times the background load, so its time is not
comparable. Pausing failed because it is late: the source fills the daemon's receive buffer before the daemon sees the
backlog, and each byte there becomes 300. Credit bounds the backlog whatever the timing. With 2,000 receivers that 1 MB
is still 2 GB of work, and an unpaced source causes waits of 430 to 640 ms; `max_send_delay_us` reports it.

## Where the forest applies a link

The obvious place is the machine at which a stripe enters a rack or site. I rejected that without building it: trees
pass through racks, so one rack's loss and delay would reach the racks below it, and each entry machine sees only an
eighth of a rate-limited link's traffic.

Instead the forest carries everything, and each daemon runs its own replica of every link on the path. Replicas agree
because each batch reseeds them, and because their clock is the source's.

The source's clock needs an offset, and the first batch may have been slow. My first version lowered the offset when a
faster batch came, with a 2 ms margin to make that rare. The test that compares machines behind a congested rack then
failed for some flow identifiers: a correction during a busy period shifts the queue's phase for as long as it stays
full. Now a faster batch advances the links' clock, and the intervals between batches stay exact.

## Order and failure

Stripes have different depths, so batches arrive milliseconds out of order, which receivers would take for loss. Each
daemon forwards fragments on arrival but delivers batches in sequence, waiting at most 50 ms. That value is a guess. It
costs nothing without real loss; with it, each loss delays the following batches by up to 50 ms.

A parent's lease on a child was first 3 s, against 1.2 s to declare a parent dead. The failover test counted 1.25 times
the data entering a site, where headers explain 1.12: the dead entry machine was still being fed beside its replacement.
The lease is now 1.5 s.
