# The base delay, and what a new parent starts from

## Problem

After the changes in [link-floods.md](link-floods.md), simulated TCP from the sender's host got less than under 0.2.0, and a 4 Mbit/s site
link was still offered over 1.25 times the data in some runs. After the group got its own socket, 32 receivers at 100 Mbit/s took 30 to 32 s by
multicast instead of 21.9. Figures are simulated unless marked real. Real ones come from a loaded machine.

## A wrong arrival time

The dispatcher collects small packets and handles them when the next datagram ends the batch. By then the environment held that datagram's
wait in the socket. One arrival time that is too early lowers the base delay, and every later packet seems to have queued. The members then
yielded to half of their peak. The simulator has no such collection, and no test limits the time of a saturated multicast push.

| Tried, real, 100 MB (0.2.0: 8.89 s) | Seconds |
| --- | --- |
| No change | 9.6 to 12.3 |
| Wrong guess: read times had added jitter to the target, so count the wait's variation as jitter | 9.0 to 10.2; the jitter was the same |
| Wrong guess: batches take longer than beacons, so subtract the mean difference | 9.3 to 10.3 |
| No hysteresis | 8.9 to 9.3; it hides the fault, and costs TCP a third of its share |
| Set the wait only after the previous batch is handled (chosen) | 8.9 to 9.0 |

## Drift or queue

The allowance for drift followed the slope of the minimum delay. A queue that the base delay absorbs has such a slope, so it raised its own
allowance. Only a queue raises the round-trip time, and replies to requests measure that without new packets.

TCP's rate over its fair share, as the mean of 12 seeds of `tcp-at-sender-*` with 400 MB:

| Version | Group | Relay |
| --- | --- | --- |
| 0.2.0 | 0.45 | 0.26 |
| The slope alone | 0.26 | 0.16 |
| Replies hold the base delay | 0.54 | 0.22 |
| The same, within 300 us (chosen) | 0.48 | 0.21 |

Without that tolerance, `clock-slew-group` took 1.18 times its bound, against 1.05 with the slope alone. It slowed only after 30 s, as the
minimum round trip became one that few requests reach. Tolerances of 150, 300 and 500 us give 1.05, 1.02 and 1.02.

Half the noise margin gives 0.59 and 0.40. It was not adopted, because it would make the sender more cautious on noisy hosts, where it is
already too slow. On a site's link, TCP gets about 0.1 in every version; that is not diagnosed.

## Each change by itself

The 94 cheapest of seeds 1 to 150, which were used for tuning, and 12 seeds of `narrow-site-link`. Times are over the lower bound.

| Change | Verdict | Healthy | Longest flood (s) | Longest stall (s) | Narrow link, x data |
| --- | --- | --- | --- | --- | --- |
| Start | 1.105 | 1.172 | 4.0 | 7.6 | 1.17 |
| A path is slow only if its stripe trails the others | 1.108 | 1.172 | 3.0 | 7.6 | 1.13 |
| A new parent starts at 1.25 times the stripes' mean at most | 1.108 | 1.173 | 1.5 | 5.7 | 1.17 |
| Both (chosen); the rows below each start from this one | 1.108 | 1.174 | 1.5 | 5.7 | 1.13 |
| High loss is tested at half of one path's rate, not of all paths' | 1.109 | 1.173 | 2.5 | 5.6 | 1.13 |
| No hysteresis; TCP falls from 0.53 to 0.37 by group | 1.111 | 1.170 | 2.0 | 5.5 | 1.13 |
| No growing yield; TCP falls from 0.53 to 0.39 | 1.107 | 1.174 | 1.5 | 5.1 | 1.15 |
| No limit for a minority | 1.112 | 1.171 | 2.5 | 10.0 | 1.13 |
| No limit on the stripes' imbalance | 1.120 | 1.180 | 2.0 | 6.2 | 1.16 |
| No floor for a stripe | 1.122 | 1.189 | 1.5 | 30.7 | 1.14 |
| Half the maximum headroom | 1.104 | 1.172 | 3.0 | 5.1 | 1.11 |

The two TCP figures were taken with the subtraction of the second wrong guess, which by itself left 0.53. Every removal costs something, so
nothing was deleted.

## Seeds that stay slow

- 2237 takes 3.3 times its bound. Busy hosts relay behind a TCP flow, which gets 1.7 times its fair share.
- 2590 is cut off at 4 times. Its hosts wake 1.7 ms late on average, and its ports queue 27 kB, so the sender's catch-up bursts probably
  overflow them at any rate near the link's. The bound ignores that.
