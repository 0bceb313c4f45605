# Rate control on fleets with busy CPUs

[benchmarks.md](../docs/benchmarks.md#fleets) has the method, and the runs of cebc187 and 0.1.0. These are the runs that led there.
The three fleets ran at the same time. The 47 machines with five receivers became about 20% slower once the 125 had started, so only
neighbouring runs compare. Runs that began late or overlapped another run's clean-up or hashing are left out, as are four traced pushes of 600 MB.

## A lagging member stayed slow with jumbo packets

In a 1 GB push to 235 receivers, the median member finished after 34.6 s and one member after 47.1 s. With `--max-rate 220mbit`, none lagged
and the verdict took 39.8 s. The last member advanced at 16 Mbit/s although its machine was three quarters idle.

A trace of its estimators showed one sample every 2.4 s. A relay path starts at 3 Mbit/s, a sample needs six batches, and each batch was one
packet of 59 kB. Meanwhile the member changed parents because of the slow path, which discarded the unfinished sample.

A packet over 6,000 bytes now carries at most 20 ms of its path's rate. A traced path then rose from 8 to 140 Mbit/s in 1.1 s, and the next two pushes
ended within 0.3 s of their median member, after 38.6 and 37.2 s. Repairs keep full packets, because no estimate depends on them.
Before this change, relay also spent 2 to 3 s below 200 Mbit/s at the start; now it spends 1 s.

## Scheduling delay looks like a queue

With 625 receivers, the sender nearly always reports a queue as its limit, while the median machine is 40% idle. Forced to 400 Mbit/s by
`--min-rate`, the fleet delivers 390 with no lagging member. Every way of tolerating more delay helped there, and none was kept:

| Change | 1.3 GB to 625 (Mbit/s) | 1 GB to 235 (s) | Why not |
| --- | --- | --- | --- |
| None: the target is 1 ms plus twice the jitter | 310, 358, 327, 330, 343, 346 | Over 43, 45.7, 48.2, 48.3, 44.7; over 41 with a cap of 250 Mbit/s | |
| A target of 20 ms | Under 296 | Over 43, 37.2 | Overload: 2,200 parent changes, 1.4 copies into a host |
| 4 x jitter | 385 | | TCP got 11% and 37% |
| 6 x jitter | 397, 423 | 42.3, 41.9; 43.3 with a cap of 200 | TCP got 2% to 29% |
| 10 x jitter | 430, 444 | 37.3 | TCP got 2% and 3% |
| 6 x jitter, headroom of at most 30% | 349 | | A slower start |
| Samples of 40 or 80 x jitter, up to 120 ms | 379, 386; 395 with 3 x jitter | | At 80, simulated 100 Mbit/s group pushes took 3% to 6% longer |
| The headroom halves in 100 ms, not 25 | 346; 362 with longer samples | | No gain |
| 8 x jitter on the group path, except at roots | 399, 396, 309 | 42.5, 39.5; 43.0 with a cap of 220 | With 40 receivers, TCP got a mean of 17% against 24%, in eight runs each |
| The same, only outside the sender's site | 388 | | Only one valid run; TCP not measured with several sites |

TCP's share is from `tools.faults tcp-competition` on a machine with twice as many runnable processes as cores. With four receivers, the
unchanged code left it 27% to 44%. With 40 receivers and 8 s of TCP, the unchanged code also missed 20% in two runs of eight.

A flow from the sender's host starves behind a queue of a few milliseconds, and a busy receiver cannot tell that from its own delay.
The next step is to measure that queue at the sender's socket, so that members can use a larger target.

## Relay

2 GB to 47 one-core machines took 42.6 and 44.7 s by default before the final runs. In most runs the busiest machine was under 10% idle, and the median
one about a third. Members change parents about 1,000 times per push, against under 90 with 0.1.0.

| Change | Seconds |
| --- | --- |
| Delay targets of 20 and 25 ms; a relay target of 50 ms | 37.5; 41.3 |
| 6 x jitter; 10 x jitter | 43.1, 49.1; 41.5 |
| Larger backlog and lag limits, three variants | Over 43 each, with half the parent changes |
| `--max-rate 450mbit` | Over 45 |
| Beside a busy loop: default; 6 x jitter | 56.7; 64.9 |

## Open

`treecast-sim score --case shared-hosts-group --seeds 1..2` stalls the confirmed offset of a back-filling member on an overloaded host for up to
29 s. It was 25 s before the change to jumbo packets.
