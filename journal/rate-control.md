# Rate control

## Where the controller runs

Reports take up to a second to climb a deep tree, so a sender that reacts to congestion signals would react to each one
several times. Receivers that catch up need a controller of their own anyway. So each receiver estimates an absolute rate,
which paces its parents, and the sender follows a quantile of the estimates.

## Two controllers

Simulated time / T1, T1 = 20 s, commit e66b6cd, one seed, `treecast-sim run --rate-controller`.

| Case | Delivery rate and delay | Loss-driven, after TRAM |
| --- | --- | --- |
| Multicast, 32 x 100 Mbit/s, no loss | 1.08 | 1.14 |
| 1% loss | 1.11 | over 15 |
| 5% loss | 1.17 | over 15 |
| Multicast, 8 x 1 Gbit/s, no loss | 1.08 | 1.12 |
| 1% loss | 1.09 | over 15 |
| 32 x 1 Gbit/s, 256 kB queues, 0.1% loss | 1.11 | 1.28 |
| Three sites, 80 ms, 2% loss | 1.15 | over 15 |
| Relay, 32 x 100 Mbit/s, no loss | 1.10 | 1.34 |
| 1% loss | 1.13 | over 15 |

The loss-driven controller takes a rise in loss between two windows for congestion, and random loss rises in about every
other window. It got much less tuning than the other; longer windows would help it at 1%, at the cost of a slower reaction.
It stays behind `receive --rate-controller loss-driven`.

## What went wrong

Each figure is one run.

**Relay bursts looked like congestion.** A head sent each 62 kB run to 8 children at once, 40 ms of a 100 Mbit/s link.
32 receivers took 2.09 T1, and with 256 kB queues the push did not finish. Children now take turns at the sum of their rates,
in smaller batches on slow links, and the delay is the minimum over six bursts: 1.10 and 1.30 T1.

**Busy hosts.** On 31 one-core virtual machines, which freeze for up to 4 s, estimates swung between 0.8 and 5 times the
goodput. A delay target above the measured jitter, and a gradual return after a backlog, changed 1 GB from 24.3 to 22.2 s
through the fan-out layer and from 23.8 to 24.9 s by relay, which is within those machines' noise. Simulated relay at 1% loss
went from 1.13 to 1.12 T1.

**TCP starved.** A BBR flow from the sender's own host shares its `tbf` queue, and the kernel keeps only a few of its packets
there, so its rate is inversely proportional to treecast's queue. TCP's share of 100 Mbit/s:

| Version | TCP | Simulated cost at 32 x 100 Mbit/s, 1% loss (T1) |
| --- | --- | --- |
| 10 ms target | 12%, 2% | multicast 1.09, relay 1.12 |
| 2 ms target; the transfer's own oscillation counted as jitter and raised it again | 2% | 1.09, 1.15 |
| A standing queue counts despite jitter | 18% | 1.11, 1.26 |
| The same, with 12 ms more for relay paths | 8%, 25% | 1.10, 1.11 |
| Yield twice the missing capacity, on both paths | 30%, 4% | 1.10, 1.20 |
| Yield three times, on the group path only | 24%, 12%, 26%, 28% | 1.12, relay unchanged |
| Measure the missing capacity over 800 ms of busy time (chosen) | 25%, 26%, 27% | 1.11 |

Fairness thus costs multicast 1 to 2%.

**Stale feedback.** With a slow root in stripe 0, the sender kept its last probing rate, three times the link's, for
seconds: members left the group 57 times, and the healthy ones took 1.18 T1. The roots now put their own estimates in their
requests, which gave 1 departure and 1.12 T1.

**Yielding to nobody.** In a simulated 40 GB push, the remembered link capacity crept up with noise, and after 100 s the rate
swung between 610 and 950 Mbit/s. Averaging it took 30 GB to 40 receivers from 1.12 to 1.08 T1; TCP still got 26% to 30%.

**Yielding during a recovery.** After a halved link recovered, one run in three stayed at 65% of it and needed 6.4 s to reach 90%.
Yielding now needs two consecutive congestion episodes above 65%; two runs then took 1.3 and 2.2 s, and TCP got 23% and 31%.

**TCP starved by relay.** TCP got 12%, 12% and 13% of the sender's link. A head's goodput per child cannot show other traffic,
because it changes with each adoption. The sender's can, while it sends one copy. Roots that yield to a queue on that path gave
TCP 20%, 22% and 25%; a 4 ms allowance on it, in place of 12 ms, gave 21%, 27%, 27% and 30%. Simulated times did not change.

## Recovery after a disturbance

At 10 Gbit/s, start-up overshot to 28 Gbit/s and lost 56 MB in 60 ms. That filled the receive window, the sender stopped, and the
controller took the resulting goodput for the capacity. It then grew by 3% per second. Stalls of the receivers' processes had the
same effect at 1 Gbit/s. Simulated time / T1, one seed; each row adds to the one before. "Stalls" freezes every receiver for 15 to 70 ms
at a time, during 0.7 s of a 4 GB push and during 1.6 s of a 1.25 GB push.

| Change | 10 Gbit/s, multicast | 10 Gbit/s, relay | Stalls, 10 Gbit/s, multicast | Stalls, 10 Gbit/s, relay | Stalls, 1 Gbit/s, multicast |
| --- | --- | --- | --- | --- | --- |
| None | 1.92 | 1.90 | 2.25 | 2.46 | 1.20 |
| Without a queue, the capacity falls by no more than the lost rate | 2.05 | 1.71 | | | |
| At most 3 Gbit/s above the goodput; short averages during start-up; recovery to the start-up goodput | 1.48 | 1.44 | | | |
| Remember the higher goodput for 1.5 s of congestion; lift a backlog's limit at once unless it lasted | 1.44 | 1.42 | 2.09 | 1.75 | 1.22 |
| Recover faster the further the rate is below that goodput | 1.44 | 1.41 | 1.93 | 1.74 | 1.21 |
| Remember it for 3 s, and recover to 97% | 1.43 | 1.41 | 1.82 | 1.70 | 1.22 |
| Report a rate that leaves room for repairs; yield only to a queue | 1.38 | 1.41 | 1.79 | 1.70 | 1.16 |

The short averages alone are worth 0.19 and 0.26 T1 in the first two columns. Differences under 0.08 at 10 Gbit/s are noise: the
final code, which differs only in constants, took 1.46 and 1.35. The last row came from a trace in which 18 MB of gaps were
repaired at 7% of the rate for 0.8 s, until the window was full, and in which the controller yielded a third of the link to a stall.

## The wait before the first byte

Requests are spaced by the data rate, which is 58 ms at the initial rate. Storage opens just after a binding's second request, so each
level of the tree waited that long for the roster. Exempting that request took a simulated 1 kB push to 300 receivers from 0.35 to
0.16 s, and saved 0.003 to 0.006 T1 in the multicast cases without heavy loss.

## A shared link on a busy machine

`shared-congestion` needed over 5 s to recover in four of nine runs, all on a busy machine. The first guess was the faster recovery above.

**The fan-out daemon had no priority.** With `kernel.sched_autogroup_enabled`, its nice -15 counted only within its own session, so its
threads shared the weight of one receiver. It now raises its autogroup too. The table has every run; the link alone needs about 42 s.
"Loaded" is 12 CPUs shared with 12 busy loops, each in its own session. Other work ran on the machine's remaining CPUs.

| Version | CPUs | Push (s) | Recovery (s) | Longest delay in the daemon (s) |
| --- | --- | --- | --- | --- |
| 9519c1d, without the faster recovery | Loaded | Collapsed at 8% | | 17.6 |
| Before | Loaded | Collapsed at 8% and 7% | | 15.3, 12.5 |
| | 4 | Collapsed at about 8% | | 3.6 |
| | 10 | 60.6 | 1.4 | At least 0.68 |
| Priority alone | 10 | 45.8, 45.7 | 1.3, 1.1 | 0.08 in the first |
| | Loaded | 44.4 | Not recorded | 0.09 |
| With a draft of the controller changes below | 10 | 44.6 | 1.5 | |
| With those changes | Loaded | 44.5 | Not recorded | 0.21 |
| f71cc49, ten to twenty minutes later | Loaded | 49.4, 48.2, 47.4 | **8.9**, 1.5, 2.7 | 0.50 to 0.75 |
| | Loaded | 49.8, 50.4 | Not recorded; the second's progress log suggests over 5 | |

A time limit around the runner ended the "not recorded" runs after their verdict, before the copies were all compared.

**False yielding.** On busy hosts a sample's goodput varies by 30%, and the estimator took a deficit of 1.5% for other traffic, so the rate
hovered at 13 to 15 of 18.7 Mbit/s. `treecast-sim run --coalesce 12ms` reproduces this. A tolerance that follows the noise took that
simulation from 46.3 to 42.3 s, the same as never yielding, and replaced the rule against yielding under jitter. The real runs above are too
few to show this gain.

| Also tried, simulated | Result |
| --- | --- |
| No fast recovery into a standing queue | Repairs fall from 5.7% to 3.1% of the data; real offered bytes from 1.13 to 1.11 x. A relay push lost 1.7 s after a restart of all receivers, so it applies to the group path only |
| A recovery target from the 500 ms average | No gain |
| Keep yielding through samples without a queue | 0.5 s slower after stalls |

## Finding a TCP flow that has 2% of the link

Once treecast yields, TCP gets about 30%. The low shares that were traced came from a late start of the yield, so the delay allowance
on the sender's path was not changed. Up to six runs at a time, on two or three CPUs each; each row adds to the one before.

| Version | TCP, multicast | TCP, relay |
| --- | --- | --- |
| Before | **2%**, 25% to 27% in three | 22% to 30% in five |
| A tolerance of half the noise | Under 20% in six of 12 | Under 20% in three of 12 |
| The capacity from all samples, not 800 ms of congested ones; yield six times the share, up to 40%, with a 5 s timeout | 21% to 30% in six | 23% to 32% in six |
| The noise from all samples | 29% to 33% in six | **16%**, 23% to 30% in five |
| The noise divided by the episode's length; a floor of 1% | | **12%**, 23% to 36% in 11 |
| The episode's own mean; three times its error | 29%, 30% | 23% to 30% in ten |
| An overflow does not count as random loss | 28%, 30% | 25% to 31% in ten |
| f71cc49 | 23% to 29% in four | 22% to 29% in eight |

The episode's own mean removed a sawtooth: after a stall, the long average stayed low, and the rate fell to 60% every 2 s
(13.0 against 11.6 s, simulated). Tolerances of one and two times the error still yielded to noise: 42.9 and 42.1 s on average and 45.6 and
43.3 s at worst, against 42.7 s. The start-up overflow had left a "random loss" of up to 23%, which hid real loss while the queue stood.
Excluding it costs a simulated relay push with 20% loss at two hosts 0.4 s of 28.5.

A later run gave TCP **18%**, and 16 more gave 20% to 29%. In the traced one, the 5 s timeout had expired although TCP used the room: its share
was measured only during congestion, when treecast had pushed it back to 13%. A queue at the yielded rate now counts as use. TCP then got
24% to 30% in 12 multicast runs and 23% to 29% in 8 by relay, all 20 at once on 32 CPUs.

## A healthy member left the group during start-up

With four receivers at 40 Mbit/s and 2% loss, a member sometimes left the group after 3 s. The start-up overshoot had left each member
0.5 to 1.1 MB of gaps, unevenly over the stripes. A member reports a rate that leaves room for its repairs, but the sender follows the
lower quartile. Once the others had recovered, the last member's repairs fell to the floor of 7%, or 0.3 Mbit/s per stripe, until its
oldest gap was a whole window old. A gap older than the lag allowance now raises that floor to 25%.

The table has the largest distance between a member's first unstored byte and the sender; a member leaves at about 12.5 MB.
Each row is 80 real runs, 16 at a time on 10 CPUs.

| Version | Median (MB) | 90th percentile | Maximum | Runs with a departure |
| --- | --- | --- | --- | --- |
| Before | 6.8 | 8.8 | 14.8 | 1 |
| Urgent repair of old gaps (chosen) | 4.3 | 5.1 | 6.7 | 0 |
| That, and retransmissions in batches of 2 ms | 4.0 | 5.0 | 6.1 | 0 |

The smaller batches were the first guess, because one trace showed 85% loss on a repair path. Alone, they changed the median from 6.8 and
7.1 to 6.6 MB. With 24 runs at a time, processes froze for seconds, and members left with or without the change.

The rule applies under 235 Mbit/s only. Without that bound, `8x1gbit-loss1` took 1.085 to 1.088 T1 in four runs, and 1.14, 1.16 and 1.19 in three;
seven interleaved runs of the earlier version took 1.085 to 1.088. The rule's simulated gain in that case was only 0.002 T1.
The bound did not remove the slow runs: two of the next four took 1.29 and 1.42 T1, with an idle link, and two of the earlier version were normal.
Other work shared the machine then. Five more runs on an idle machine took 1.084 to 1.089 T1. No slow run was traced.
The cause was the order of the tools. With the new version first in each round, it was slower in 10 of 12 pairs. With the old version first, and six receivers, the old one
took 21.7 to 40.4 s and the new one 21.70 to 21.76, in five pairs. The first tool probably gets memory that the hypervisor reclaimed while the data was generated.

## A rate limit on multicast alone

The controller followed a limit of 1 Mbit/s on multicast, although unicast had 40. No signal proves such a limit, because a shared link with a
shallow queue also drops the group's packets and not the repairs from within the rack. So the signals only start a trial of relay.
Six real receivers, 50 MB, 1% loss:

| Limit | Before | With the trial |
| --- | --- | --- |
| An nftables policer of 1 Mbit/s at each receiver | 11 MB after 30 s | Complete after 15 to 17 s; three runs |
| The same at 5 Mbit/s | 47 MB after 30 s | 14 to 15 s; three runs |
| An `htb` class of 1 Mbit/s at the sender, with a head's crash and a 2 s outage | Unfinished after 180 s; stalls of 9 s and more | 19 to 32 s, with stalls of up to 6.5 s; 11 runs |

At first, any socket that blocked at half the pacing rate started a trial. That happened once on an ordinary 100 Mbit/s link with overloaded
CPUs, and a member lagged for the rest of the push. A blocked socket now counts only under 12.5 Mbit/s. No trial started in 144 further
starts at 10 and 40 Mbit/s, nor in 52 simulated cases without a limit.

A review then started trials in the simulator with one pause of 300 ms, whose burst of loss stayed in the decaying counts for 2 s. The detector now also needs
loss within the last 500 ms. One idle tick used to decide whether relay met the demand; the last second does now.

That rule broke the queueing limit at the sender, which had been detected only through the lingering counts: the first trial came after 6 to 30 s
instead of 4 to 8, and stalls reached 12 s. Loss now also counts behind a queue of over 50 ms that is four times as long as the parents'.

## Still open

A trial can return to multicast wrongly, in 2 of 16 real runs with faults: the multicast rate at start-up is too high a baseline, and a pause of the sender counts against relay.

A limit on multicast that queues packets in a switch, or at the sender above 12.5 Mbit/s, starts no trial.

Where a switch floods multicast, leaving the group frees nothing. A member that has fallen behind on a link as fast as the others' then gets
only what the group leaves, 3 of 40 Mbit/s, until the sender has finished. Halving four members' links one by one, 0.4 s apart, causes this.

TCP's share of 20% needs idle CPUs. With 14 runs at a time on 10 CPUs it was 9% to 19% before the two changes above, and 6% to 24% after them.
With six at a time it was 14% to 30% and 11% to 30%, and with four, 27% to 29% for both.

An interface queue that is smaller than a batch still slows a push: at 100 Mbit/s, `bfifo limit 15000` let 6 MB through in 30 s.

`shared-congestion` can still miss its 5 s on saturated CPUs. In the 8.9 s run, the first probe after the recovery reached 26 Mbit/s on the
20 Mbit/s link, delays of up to 150 ms followed the loss, and the rate fell to 6 Mbit/s. That run had 1,352 parent changes.

A network that delays all packets by seconds, for lack of packet rate, can collapse a push: with four CPUs, the members left the group and changed
parents 100,000 times in three minutes without progress.

A lasting loss of 15% to 40% of the capacity looks like other traffic, so the rate keeps yielding to it. So, probably, does the sender's own
unicast to a root that catches up: in a simulation it took an eighth of the link, and the group fell by a third.

A stream tolerates 60 ms of queueing so that a push yields to it. When the receivers' CPUs cannot carry the stream at all,
that makes it back off late and oscillate (fleet-runs.md).
