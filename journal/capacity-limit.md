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

## Open

An overloaded host's confirmed offset stands still for up to 17 s, because back-fill yields to the group and advances by about 5 Mbit/s. Its parents are
mostly on the same host, and yield too. Raising back-fill's least share of the sender's rate from 1% to 5% left stalls of 13 to 15 s, and the forced runs took 40 to 51 s
against 24 to 33. It was not adopted. Why the offset stands still while the hole does shrink is not established.

A rack of two machines sends half of the stripes through one tunnel, which carried 230 Mbit/s. The lab runs use racks of seven.
