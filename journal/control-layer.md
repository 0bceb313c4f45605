# Replacing the control layer

## The problem

0.1.0 had one rate estimate per member, fed by the worst of its paths. One slow parent therefore slowed all stripes of its children, which
then looked slow themselves. Rules to tell these cases apart had grown to 24 mechanisms. [simulator-score.md](simulator-score.md) has
the judge and the old distribution. 6ae9bae holds all that was deleted, `LossDrivenController` included.

Scores below are simulated geometric means of time over the lower bound, as verdict / healthy members. Unless stated, they are for seeds
1 to 160, on which 0.1.0 scores 1.178 / 1.308. Differences under 0.005 / 0.015 are noise.

## One estimate per path

Bottlenecks are a child's link, a parent's link, or a link between racks or sites. No node can know which paths share one, so each path
estimates for itself, as TCP flows do. The first version was far worse than the old code by relay (1.13 to 1.39 on uniform links,
against 1.02): growth in proportion to the rate has no fairness, and one starved stripe stops a member.

| Change, each on top of the last | Effect |
| --- | --- |
| Pull each estimate towards the mean of the member's stripes | Uniform relay 1.17 to 1.39 becomes 1.02 to 1.03 |
| The state after that, on seeds 1 to 200 | 1.256 / 1.336, with 35 to 100 parent changes per member |
| Open a second cursor only after an outage, not for any large backlog; leave the largest gap of a sample out of its loss; no hold-down for a parent that was merely behind | 1.177 / 1.294; 5 changes per member |
| Let the base delay rise by 250 ppm; add two packet times to the target; yield to a foreign queue only down to half the peak | 1.156 / 1.260. Clock drift alone had taken one push from 28 to 4 Mbit/s in 45 s |
| Let a late wake-up catch up 10 ms, not 1 to 4; the sender ignores bytes in transit | 1.140 / 1.236; busy hosts 1.39 becomes 1.21 |
| Try relay only if roots lose more from the group than in repairs; count part of the missing bytes again | 1.128 / 1.241; policers 1.22 becomes 1.16 |
| Slow down by up to 10% for a tenth of the members | A site link 2% below the cap: 1.25 becomes 1.02. Costs healthy members about 0.01 |
| Add a stripe's own backlog to its fair rate | Five relay cases with overloaded parents: 1.33 to 1.64 becomes 1.17 to 1.30 |

The last row was the least expected. Levelling a child's stripes against each other let one child lose at all of its parents at once. It
then looked slow, its children left, and their new parents carried up to 18 stripes.

## Two estimators

| Estimator | Score | Group | Busy hosts |
| --- | --- | --- | --- |
| Delay and loss against the delivered rate, with a doubling headroom (chosen) | 1.126 / 1.235 | 1.13 | 1.21 |
| BBR: maximum of ten rounds, gain cycle, rounds of 150 ms | 1.218 / 1.409 | 1.34 | 1.48 |
| The same with rounds of 80 ms | 1.477 / 1.750 | 1.60 | 2.21 |

BBR got far less tuning, and its gain cycles were not synchronized between members, so the sender's quantile seldom saw a probe.
A 25% probe on a group path is also lost to every member at once. It was compared in the simulator only. 36e84d2 holds it.

## Who is slow

| Signal for leaving a parent | Result |
| --- | --- |
| The parent's backlog exceeds 0.5 s | On saturated links a backlog never drains, so one pause marked a member for good, and the moves overloaded others |
| All of the parent's stripes trail the child's best stripe (chosen) | Needs no flag, finds narrow racks too, and is silent when a whole site is slow |
| In addition, the parent's own flag if it is under 70% of the sender's rate (chosen) | Needed for a single stripe, and for transfers smaller than a window |

A sender that slows down as soon as members lack bytes hides a slow parent: with two slow members of eight, healthy ones took 1.40 to 1.46
times their bound, against 1.09 now. Bytes that only some stripes lack therefore count from half a window on.

Reports got a binding of their own. Data parents can then be any holder, in any order, without risking a loop of reports.

## TCP from the sender's own host

The kernel keeps only a few of its packets in the interface's queue, so it starves behind any standing queue. Real runs, 100 Mbit/s,
TCP's share by group and by relay:

| Version | Group | Relay |
| --- | --- | --- |
| Each root's path paced by its own estimate | 10%, 29% | 1.6%, 1.7% |
| Roots report the sender's rate times their gain | 27% | 26%, but the rate swung between 0.7 and 1.3 of the link: 1.06 on uniform links |
| Roots report their measured rate times their gain; upper third | 16% to 24% | 3.5%: the noise of one stripe's rate exceeds the back-off |
| The sender's rate within 10% of the measured one; the median root; drain to a quarter of the target (chosen) | 22% | 22%; uniform links 1.023 |

The remembered peak grows behind a foreign queue, so that a path that started behind one finds its share. At 15% a second, with an overload
below 70% passed, it outgrew the link, and TCP fell to 10% to 24%. At 3% and 85%, TCP gets 28% to 36% in five runs. The simulator had not
shown this, because its competing flow has no limit on queued packets.

## What fresh seeds found

Seeds 1001 to 2000 and a 10 Gbit/s case exposed these faults, so they now count as tuning seeds.

| Fault | Change | Effect |
| --- | --- | --- |
| At 10 Gbit/s a stripe trailed by a margin (50 ms) long before levelling (1.5 s) acted. Each move overloaded a full parent | Level within three margins | Relay, ten seeds: 1.13 to 1.17 T1, from up to 1.98. A window of 400 ms instead left 1.66 |
| One stripe fell to 40 kbit/s behind a congested host | A floor relative to the other stripes | Seed 14's longest stall: 8.2 s in 16 runs, from 14.4 |
| Behind TCP, each pause of a host looked like an overload and halved the peak, down to 4 Mbit/s | The peak decays over 1 s | Seeds 1308 and 1415 finish within four times their bound. Faster peak growth scores better, but leaves real TCP under 20% |
| A slow disk drained a full window while nothing arrived, and was ejected above `--min-rate` | Stored bytes count separately | Both ejections are gone |
| The simulated disk always preferred the live cursor, so the confirmed offset stalled for 29 s | It alternates, as the real one serves both | 3 to 8 s |

One fault of the simulator remains: a competing flow's queue counts against the sender's socket buffer, so a queue longer than that buffer
blocks the sender for good (seed 1400, with either control layer).

## No gain

| Tried | Score |
| --- | --- |
| Follow the median member, not the lower quartile | 1.158 / 1.251 against 1.156 / 1.260; mixed fleets lost their group |
| Batches of 1 ms or 5 ms, not 2 | 1.148 / 1.258 against 1.156 / 1.260, at twice the wake-ups; 1.199 / 1.308 against 1.177 / 1.294 |
| Hold the sender within 100 ms of what its roots have fetched | None once roots reported their gain |
| A window of 4 s | 1.151 / 1.236 against 1.146 / 1.249 |
| No limit from the window's fill | 1.165 / 1.257 against 1.146 / 1.249, and two stalls over 10 s |
| Require 60 ms of delay before an episode | `random-loss` on a loaded machine 0.85 to 0.87, but 2% slower at 1 Gbit/s |
| Return to the earlier rate after an episode under 400 ms | Within noise |
| Probe from a lower headroom after a longer episode | 1.5% to 3.5% slower on uniform links |
| Count repairs towards the group's estimate | None |

Kernel timestamps and the socket's overflow count were not needed. The time at which a packet is read makes a full socket look like a
queue, which is the right response to a busy CPU, and the rule about one long gap covers overflow during a pause.
