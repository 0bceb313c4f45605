# What the namespace network carries

A comparison means nothing if the testbed is the bottleneck. `python3 -m bench.capacity` sends paced 1,500-byte UDP
packets at the link rate, one or 40 per system call, and reports the slowest receiver.

All figures are single 3 s runs in a 32-vCPU AMD EPYC virtual machine that was busy with builds (load average 3 to 61,
up to 27% steal time). They are lower bounds, and differences under about 20% are noise.

## The cost is interrupts, not bytes

With RPS, per-packet multicast to 8 receivers reached 172 Mbit/s on 10 CPUs and 266 on 6. `perf` showed 44% of the
flooding CPU in `native_write_msr`: each inter-processor interrupt and each timer is an exit to the hypervisor. So more
CPUs made it slower, as each packet woke more of them. With batches of 40, the same 10 CPUs carried 951 Mbit/s. (These
three figures come from an earlier probe that blocked on its socket buffer instead of pacing.)

Slowest receiver in Mbit/s, as "1 packet per send / 40 per send":

| Settings | 8 x 1 Gbit/s, 6 CPUs: multicast | all-to-all | 32 x 100 Mbit/s, 4 CPUs: multicast | all-to-all |
| --- | --- | --- | --- | --- |
| RPS on every device, `tbf` bucket of 4 ms | 535 / 873 | 386 / 327 | 99 / 97 | 36 / 25 |
| + GRO on bridge ports, flushed after 0.25 ms | 489 / 688 | 617 / 763 | 74 / 77 | 32 / 42 |
| + no RPS on the receivers' bridge ports | 589 / 900 | 622 / 873 | 89 / 86 | 40 / 45 |
| + deferred interrupts in hosts (not kept) | 588 / 492 | 504 / 641 | 85 / 64 | 30 / 39 |
| Bucket of 10 ms alone | 339 / 681 | 378 / 768 | 98 / 97 | 41 / 95 |
| Third row with a bucket of 10 ms (chosen) | 582 / 730 | 489 / 790 | 98 / 97 | 35 / 88 |
| The same, flushed after 1 ms | 540 / 635 | 585 / 752 | 95 / 86 | 53 / 94 |

- A 4 ms bucket at 100 Mbit/s is smaller than one offload batch, so `tbf` splits the batch and releases it packet by
  packet. 10 ms raised batched all-to-all traffic from 25 to 95 Mbit/s.
- GRO on the bridge ports (`coalescing`) helps senders that make one system call per packet, which the peers do.
  The receiver's port splits batches again, so injected loss stays per packet.

On an idle machine, 7 CPUs carry 8 x 1 Gbit/s: 993 / 1,000 Mbit/s by multicast and 1,000 / 1,000 all-to-all (one run).
So the network itself does not cap UFTP, udpcast or NORM at that rate. The tools need CPUs on top of that: treecast's
relay keeps 8.5 busy, so those cases have 10 (roofline.md). Per-packet all-to-all traffic among 32 hosts was not
measured on an idle machine.

## Splitting batches on the flooding CPU

treecast's multicast to 8 receivers settled at about 875 Mbit/s while its rate controller allowed 1,500. The flooding CPU split
every batch for all eight ports, the scheduler also ran the sender there, and it was 96% busy. A second veth pair now carries
whole batches to each receiver's CPU, for all tools. The flooding CPU's software interrupts fell from 82% to 36%, and the rate
rose to 935 Mbit/s: 2 GB took 17.7 and 17.9 s, against 18.4, 18.5 and 20.9 s. Only the later runs had their memory filled first,
which probably accounts for the outlier.

On an idle Zen 3 machine the change made no difference. 1 GB with 1% loss took 8.96-8.99 s before and 8.94-9.07 s after by
multicast, and 9.05-9.97 and 9.26-9.72 s by relay (three runs each). libtorrent took 16.1 s before and 17.1 s after on the shared
machine (one run each).

## Delay

The kernel has no `netem`. Two 10 ms links in series, offered 1 Gbit/s, carried 443 Mbit/s through `vde_switch` and
`wirefilter`, and 536 through `bench/native/delay_line.cpp`. The delay line was written on the guess that `wirefilter`
would be far slower, which this run does not confirm. It stays because it is one process per link, with a readiness
signal and no further packages. With 12 receivers in three sites at 100 Mbit/s it carried 89 / 97 by multicast and
58 / 88 all-to-all. An idle path set to 20 ms one way measured 20.3 ms.
