# Scaling in the simulator

All figures are simulated, one seed each, except the simulator's own running times.

## The sweep's parameters

| Option | Outcome |
| --- | --- |
| 100 Mbit/s, `--eject-after 4s`, runs of 256 KiB | Striped verdicts at 1.13, 1.17 and 1.49 T1 for 50, 500 and 5,000 receivers; classic at 4.35, 12.68 and 2.29. The push to 50,000 failed: its start-up takes longer than 4 s |
| The same with the default run size | 20% more CPU time at 300 receivers. The classic tree's last of 50 receivers took 9.1 s instead of 38.5 s, so large runs distort the comparison |
| 400 Mbit/s, `--eject-after 8s`, the default run size | Chosen. Near the rate that 40 GB in 15 minutes needs. The verdict waits for the ejection, so the plot shows the survivors |

A wrong guess: that CPU time grows with the event count. An event took 1.2 µs with 300 receivers and 3 to 7 µs with
1,300, on a busy machine. The sweep's striped run has 46 million events at 5,000 receivers.

## Start-up implosion

The roster of 50,000 members has 1.35 MB, and a member fetches it from the first node that offers it the transfer.
Receivers made 10 offers per second outside the plan and the sender 30, which is 108 and 325 Mbit/s of rosters. The
table has the sender's peak in the first 8.5 s on 100 Mbit/s links. Each row adds to the one before, and all but the
first have a root head killed at 4 s.

| Change | Packets/s | Remark |
| --- | --- | --- |
| None | 1,576 | Still rising. The send rate stayed below 6 Mbit/s after 3.5 s |
| Space these offers by the roster's transmission time, and add four such times to the join timeout | 1,312 | The send rate reached 155 Mbit/s. The two were not measured separately |
| Only a random share of the members whose parent has never answered probe the sender | 387 | Chosen. The share doubles with each failed search |

Rejected:

- The same share for every orphan gave 108 packets/s, but the sender lacked feedback for 2.5 s longer after the root's
  failure, and a quarter as many members had been reached.
- Delaying the offers to a silent child's children changed nothing, on either tree.

The roster still travels store-and-forward, by unicast. At 100 Mbit/s, only 8,000 of 50,000 members had an offer after 8.5 s.

## The classic tree after a root failure

With 500 receivers on 100 Mbit/s links and runs of 256 KiB, members left the group 518 times and caught up through heads
with 32 children. The busiest head sent 22 times the data, and the push took 101 s. With the default run size, no
receiver had finished after 40 s. Striped trees, the default, took 9.4 s. In the sweep, 8% of 5,000 receivers on the classic tree
had finished after 15 s. At 4843c4a all finish by 14.4 s; the changes in between were not measured separately.

## 40 GB to 5,000 receivers

One run at 94d48ad, with 1 Gbit/s links, 1 MB runs and 0.1% loss. Two heads were killed, one was paused, and a rack was down from
120 s to 140 s. It was stopped after 465 simulated seconds and 76 minutes on a busy machine, without a verdict.

The sender had sent everything by 375 s. But the lowest confirmed offset stayed at 10.3 GB from 165 s to 340 s, and had reached only
13.1 GB at the end, so at least one member hardly caught up. The first guess was the restarted rack. A 20 s rack outage
with 150 receivers and 4 GB does not reproduce it, at that commit or at 92f7abe: the rack finishes at 64 and 72 s, and 1.6 copies
enter its site.

The cause was a whole site in catch-up ([parent-load.md](parent-load.md)).
To find such members, `--series` now describes the slowest one and its parents. Three more runs followed, which pause a live head;
the first run had paused the head that it had killed.

| Run | Outcome |
| --- | --- |
| 3bd04b8, 1 MB runs; stopped at 190 s | Members left the group from 19 s on, before any fault. Hosts with 3% loss receive 906 Mbit/s, the sender sent 923, and their children fell behind with them. By the end, 1,606 members had left the group, with 9,300 parent changes |
| c57a715 plus 07fe39e, the default run size | Verdict at 376.5 s, with 85 group leaves and 151 parent changes |
| 4843c4a, the default run size | Verdict at 418.2 s, with 88 group leaves and 1,357 parent changes |

The second row differs from the first in the run size, in rate control and in parent selection: children leave a lagging head, and
adoption follows load. They were not measured separately at this size. Runs of 1 MB had been chosen to save time, and were a mistake:
a burst of 8 ms looks like congestion to the receivers.

Not fixed: in the last run, the restarted rack caught up at 910 Mbit/s for 20 s. Then some of its members reported themselves slow,
and their children moved to members whose uplinks were already full, and moved again. About 800 of the changes give "has too many
children" as their reason. The rack lost another 4 GB, which is the 42 s between the two verdicts. What starts the cascade is unknown.

## Admission of 50,000 members

The first push to 50,000 that ran beyond its start-up ejected 11,855 healthy members. All had the roster after 5 s, but a report
carries at most 800 registrations, and the sender admitted only about 4,000 a second. It knew nothing of the others, so they
exceeded `--eject-after 8s`. It also sent no data while members were still joining.

| Change | Before | After |
| --- | --- | --- |
| A head replaces the excess registrations with a claim of offset 0, which shows that the members are alive | 11,855 healthy members ejected | None |
| Sending starts when all members have been seen, rather than admitted | First data at 15 s | At 5 s |
| A member acknowledges a notice only if it is new or comes from the sender; parents repeat it every second | Over 6,000 packets/s at the sender, and rising | Not measured: the mass ejection no longer occurs |

One run had all three changes. With 5,000 receivers, two of three seeds were unchanged, and the third took 5.0 s instead of 4.8 s.

The verdict still waits 18 s for the last admission. A higher limit than 800 was not tried, because the sender already receives
about the 100 report datagrams a second to which a child is limited.

## The simulator's speed

An event took 0.53 µs with 50 receivers, 1.2 µs with 500 and 2.7 µs with 5,000, on one thread. The profile is flat. A receiver has about
12 kB of state, and on this virtual machine a random read from 8 MB takes 160 ns, so the time goes to cache misses.

The table has wall times for the first 5 simulated seconds of the 40 GB push, on 10 threads. Other cores were busy, and equal runs
differed by up to 25%. Each pair ran back to back, once unless two figures are given.

| Change | Run size | Before (s) | After (s) | Kept |
| --- | --- | --- | --- | --- |
| A spinning barrier instead of `std::barrier` | 1 MB | 12.0 | 7.1 | Yes |
| Each rack goes to the thread with the fewest hosts of its site | 1 MB | 7.1 | 6.2 | Yes |
| A node handles its packets together with its poll | 256 kB | 21.4 | 19.6 | Yes |
| `--wakeup-latency 2ms` | 256 kB | 19.6 | 13.6 | No: it also delays the pacers' timers |
| `--coalesce 2ms`, which delays no timer; per simulated second at full rate, from runs minutes apart | Default | About 13 | About 5 | As an option |
| `-O3` with link-time optimization | 256 kB | 21.4 | 17.6 | As a build option |
| The same with profile-guided optimization | Default | 29.0 | 24.4 | No further gain |
| jemalloc, preloaded | 256 kB | 22.4 | 21.4 | Not worth a dependency; 11% and 23% in two other pairs |
| Huge pages for jemalloc | 1 MB | 5.5 | 6.1 | No |
| mimalloc, preloaded | 1 MB | 6.2 | 6.4 | No |
| Only a link's own thread reads it | 1 MB | 6.2, 6.9 | 6.4, 6.5 | No |
| Inline containers, addresses without a hash table, prefetching a rack's hosts | 256 kB | 19.6 | 19.4 | No |
| Prefetching the node and the next event | Default | 22.8, 21.8 | 20.4, 23.2 | No |
| Prefetching a session's bindings in its poll | 1 MB | 6.4, 6.5 | 5.4, 5.1 | No: it puts code for the simulator into the protocol |

A wrong guess: that TLB misses dominate. Huge pages changed neither the simulator's time nor that of a random read from 8 MB.

The whole push has 5.1 billion events. It took 20 and 22 minutes with `--coalesce 2ms`, jemalloc and a profile-guided build.

## The 40 GB verdict by commit

With one seed each, the verdict came after 376.5 s at c57a715 plus 07fe39e, 418.2 s at 4843c4a, and 407.3 s at 3eb46de. The untargeted receivers took
352 to 355 s in all three. The restarted rack returns 2.8 GB behind; at 4843c4a its members then changed parents about 1,200 times, and it fell 7.1 GB behind.
