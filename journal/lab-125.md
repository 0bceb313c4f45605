# The pull engine on 125 machines

## The question

One machine cannot show what limits a push to hosts whose processors are the bottleneck, whose speeds differ and which are descheduled at random.
On 125 two-core machines with five receivers each, in three sites:

1. Does the pull engine come within 1.25 times the limit probe's time, or exceed 400 Mbit/s, by relay and by the fan-out layer?
2. Which connection is faster there, TCP or datagrams?
3. Where does a machine's CPU time go, and why are the last machines last?
4. With one controller for the group, does the fan-out path use the idle time, and should an overloaded member leave the group or back-fill?
5. What rate does a stream with a reader on every receiver reach, and does it survive a destroyed root, a congested link and a paused rack?

## The runs

Two clusters, each with 125 machines of two cores and five receivers, and a sender of eight cores that ran five more. Three sites, with round trips of 12, 60
and 68 ms; `--mtu 59900`; 1.3 GB. The machines are shared, their speeds differ up to twofold, and the network is a tunnel that uses their cores.
The limit is a minimal program that relays over fixed trees by TCP, and decrypts, hashes, writes and syncs five copies.
Times are seconds at which half, 90% and all of the machines were complete. The percentages are of the machines' time up to the 90%.

The first cluster, with the old controllers for the group:

| | Relay, TCP | Relay, datagrams | Fan-out | Old engine, relay | Limit |
| --- | --- | --- | --- | --- | --- |
| Verdict | 43.2 | 29.3 | 33.6 | 33.5 | One machine unfinished at 30 |
| Complete | 23.8 / 26.0 / 43.8 | 25.7 / 27.6 / 29.3 | 30.3 / 30.7 / 34.6 | 25.4 / 30.2 / 34.3 | 15.4 / 21.3 |
| Receivers computing; idle | 41%; 26% | 41%; 29% | 21%; 45% | 36%; 39% | ; 35% |
| CPU s/GB of a median machine | 24.3 | 24.1 | 18.9 | 23.0 | 11.0 |
| The last machine | Disk busy for 32 s | Slower CPU | Slower disk | Slower CPU | Disk busy for 27 s |

The second, with [one controller](group-rate.md). The limit took 19.6 / 26.3 / 26.7, once, and was idle 56% of the time, so it is no true floor.

| | Relay, TCP | Fan-out | Relay, datagrams |
| --- | --- | --- | --- |
| Verdict | 22.6, **34.1**, 24.6 | 26.7, 30.6, 28.1 | 28.4 |
| Over the limit | 0.84, **1.28**, 0.92 | 1.00, 1.15, 1.05 | 1.07 |
| Mbit/s | 460, 305, 423 | 390, 340, 370 | 366 |
| Joined, all | 1.2 to 1.6 | 1.0 to 1.2 | 1.6 |
| Half complete | 19.4, 23.4, 22.5 | 19.0, 18.3, 23.6 | 21.0 |
| 90% complete | 20.8, 24.7, 23.5 | 20.8, 19.1, 24.3 | 24.7 |
| Long tail | 2.6, 9.7, 2.0 | 6.5, 12.2, 4.7 | 4.2 |
| Receivers computing | 39% to 42% | 25% to 30% | 41% |
| The daemon, the tunnel and the kernel | 20% to 23% | 22% to 27% | 19% |
| Waiting for the disk; for a stolen CPU | 1% to 2%; 8% to 11% | 2% to 3%; 5% to 11% | 1%; 8% |
| Idle | 24% to 28% | 37% to 39% | 30% |
| CPU s/GB of a median machine; the limit's is 10.8 | 20.8 to 22.7 | 15.6 to 17.2 | 22.5 |
| Longest stall | 3.0, **11.1**, 4.0 | 3.0 | 6.1 |
| Why the last was last | Slower CPU; a disk busy for 20 s; stolen CPU | Serving its siblings from disk; stolen CPU, twice | Slower CPU |

Nobody was ejected, and the sender received at most 122 packets/s by TCP or the group. Every copy was hashed in the first fan-out run, and 625 in the second
relay run; all match. The other runs' slots left no time for that. The first relay run and the first two fan-out runs used a commit 10 minutes older.

- **TCP stays the default:** 22.6 against 28.4 s with the same build, and 8% less CPU time. The first cluster's 43.2 s was one disk.
- **An overloaded member leaves the group.** Back-filling instead took 34.0 and 29.1 s, against 26.7 and 30.6, with a stall of 17 s.
- A next version with 2% changed took 8.3 s.
- The fan-out path's machines are still idle over a third of the time, and its tail is long: a member that has left the group reads and relays for its
  siblings, at twice the cost per byte.

## Streams

With a `tail` and a hashing reader for every receiver, by the fan-out layer:

| | 200 Mbit/s, 30 s | 450 Mbit/s, 30 s | 400 Mbit/s, 110 s, with faults |
| --- | --- | --- | --- |
| Result | Delivered at 30.5 s; every digest matches | **27 members unconfirmed at 50 s** | **179 unconfirmed at 150 s; 12 more ejected than the destroyed five** |
| p99 latency: median reader; worst | 0.88 s; 12.4 s | 14 s; 36 s | 23 s; 87 s |
| CPU s/GB of a median machine | 37.7 | 34.9 | 40.0 |
| Idle | 46% | 18% | 16% |
| Copies read from disk | 0 | 2.7 | 2.6 |
| Longest stall | 2.0 s | 10.1 s | 12.2 s among the healthy; 28.4 s |

The faults were a destroyed machine at 35 s, which held a root in an earlier run, a site link of 200 Mbit/s from 55 to 85 s, and a rack paused for 3 s. No reader's digest was wrong.

Two cores carry at most 400 Mbit/s at 40 s/GB, so these streams were CPU-bound. A receiver takes 2.8 to 3.5 s/GB for a stream against 1.7 for a push, `tail`
1.2 to 1.9, and the test's reader 1.2. With one reader on each machine instead of five, that extrapolates to about 27 s/GB. A stream of 40 GB
in 15 minutes needs 356 Mbit/s, so the stream's cost per byte, and its members' second copy after leaving the group, are the next bottleneck.
