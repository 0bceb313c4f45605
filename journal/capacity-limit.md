# The sender follows its busiest hosts

## Problem

With members that stay in the group under overload, the median lab host took 1.3 GB in 24 s and the verdict still came at 31 to 39 s. The lower quartile
finds the rate of the fleet, 450 to 560 Mbit/s, and probes up to 1,000. A few of 125 hosts carry only about 400. They lose a tenth to a third
of the data, and back-fill it at two to three times the CPU cost, because five receivers on one host both serve and fetch.

## Designs

125 two-core machines, five receivers each, 1.3 GB. One run per figure, on three sets of machines. 3522a35 took 33.6 and 35.3 s.

| Design | Verdict (s) | Median host (s) |
| --- | --- | --- |
| The quartile alone | 30.8 | 24.2 |
| At most 15% above the average of the last second | 29.3 | 21.7 |
| The same, and at least 90% of it | 42.5 | 21.4 |
| The same, and 7% below it while 1% of the members report a lower rate | 24.1 | 23.9 |
| Only reports with the cause `storage`, above 60% or 70% of the peak rate | 28.3, 27.4, 35.6 | 26.0, 24.7, 24.7 |
| Members say whether they are backlogged: 250 ms, and 70% or 60% of the rate over 3 s | 28.9, 26.6 | 28.6, 26.5 |
| The same at 175 ms | 40.4 | 40.3 |

Single reports are too noisy to be sorted into bands at the sender: a weak host dropped out of the band, the rate rose, and it stayed out.
The member knows its own average, so it decides. The threshold of 175 ms lay below storage's usual batch at low rates, and held the start at 100 Mbit/s.
The chosen threshold is a fifth of the window. `SCHED_BATCH` and a group socket of 6 MiB made no clear difference.

On simulated seeds 7001 to 7120, the limit moves the verdict's geometric mean from 1.135 to 1.139 of the bound, and the healthy members' from 1.276 to 1.296.
It is off without a group, where it gained nothing. Seed 7084, a relay with 7% loss, takes over twice its bound with and without it, and with it ejects a healthy member.

## Packet size

A member reported 1,500 bytes while a new binding's probes were under way, so each parent change shrank the packets of the whole group. At a forced
700 Mbit/s, members received 400,000 packets instead of 25,000. Only finished probes now lower the size.

## Findings of an independent review

| Finding | Change |
| --- | --- |
| The 70% were of the present rate, so hosts at 75%, 55% and 40% of the link lowered it one after another | Backlogged members report their sustained rate. The sender compares it with its average over the times without this limit. In the first second that average is as low as 60% of the rate |
| The average was taken before `--min-rate` and `--max-rate` applied, so a capped push reacted seconds late | The limit acts within them |
| `status` named the member with the lowest reported rate | It names the slowest backlogged member that counts |
| Once one binding's size was finally small, unfinished probes of the others counted again | They never count |
| One rule should replace this limit and the 10% concession to a minority | Not adopted. Without the concession, 130 simulated seeds improve from 1.124 to 1.117 of the bound, but `remote-restarts` takes 28.7 to 30.0 s instead of 26.6: behind a link 2% below the rate, a backlog appears too late |

## Stalls of a host that back-fills

An overloaded host's confirmed offset stood still for up to 17 s. Raising back-fill's least share of the sender's rate to 5% left 13 to 15 s, so the rate was not
the cause. A simulated trace showed it. Back-fill ran at 7 Mbit/s with the window and margin of 500: the stripes whose parents held data took the whole rate, 28 MB
ahead of the first frame, and a neighbour that was 20 s behind counted as level. A member left that neighbour for not delivering, and returned 0.2 s later because it was nearest.

Twelve simulated hosts, one of which has 50% to 75% of the CPU time or a dip to 40%, forced to 550 Mbit/s; four cases with two seeds each:

| Changes, cumulative | Longest stall in each run (s) | Kept |
| --- | --- | --- |
| None | 5 to 14 | |
| Back-fill requests one second of its rate | 4 to 12, mostly 6 | Yes |
| The margin for its parents is as short | 4 to 12, with a third fewer moves | Yes |
| No optional move for 2 s after a stall | 4 to 12 | No |
| At least 3% of the sender's rate, not 1% | 2 to 6, and once 13 | Yes |

When the live data ends, back-fill now starts at the member's goodput instead of ramping up, which saved up to 0.6 s. In the lab, default pushes then stalled for 2 to 6 s,
and forced ones for 8 to 13 s. Of ten runs with experimental settings, one had a single member at 18 s; that is not explained.

## What else was tried

| Change | Result | Kept |
| --- | --- | --- |
| No concession to a minority in an uncapped group | Simulated: 18 to 22 s instead of 19 to 25, and almost no parent changes instead of 330 to 520. With a dip to 40%, 33 s instead of 28 | Yes |
| The sender's children report their backlog without the tree's delay | Lab: 39.8, 28.5, 29.4 s against 27.5, 32.3, 27.8 | No |
| That, following hosts down to 50%, by 10% a second | Lab: 32.7, 28.9, 32.1 s | No |
| A member leaves its site only if no predecessor there is usable | 1,000 random fleets: 1.082 against 1.083. Behind a halved link, 1.17 to 1.19 copies against 1.20 to 1.29. It would keep a member at a parent with a slow upload | No |

In every one of those lab runs, the last host's busy and stolen time together were at least 90% of its two cores until the verdict. Little is left for the
controller to gain, and the rest is CPU time per byte. At a forced rate, a host also pays the tunnel and the daemon for the packets that it drops.

## Wake-ups

21 two-core machines, five receivers each, 700 MB at 450 Mbit/s; the median host in two runs each:

| Sleep of a receiver; of the daemon | Receiver (s/GB) | Host's busy time (s) | Context switches (thousands) |
| --- | --- | --- | --- |
| 1.5 ms; none | 2.37, 2.38 | 16.8, 16.1 | 236, 242 |
| The same, without the daemon's sending thread | 2.34, 2.31 | 16.1, 16.3 | 246, 242 |
| 8 ms; none (chosen, while there is no unicast data) | 2.21, 2.17 | 15.8, 15.9 | 223, 221 |
| 8 ms; 4 ms, without that thread | 2.21, 2.22 | 15.8, 15.7 | 207, 209 |
| 20 ms; 10 ms, without that thread | 2.10, 2.18 | 15.2, 15.6 | 198, 200 |

Most switches thus remain, and probably belong to the tunnel.

A rack of two machines sends half of the stripes through one tunnel, which carried 230 Mbit/s. The lab runs use racks of seven.
