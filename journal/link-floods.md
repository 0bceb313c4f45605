# Floods, noise and the sender's controller

## Problem

Reordering by 1 ms offered a link up to 5.7 times the data, and jitter or clock slew cost 60%. The simulator showed none of this, nor
the collapse of hosts. Figures are simulated unless marked real. Real ones are single runs on a heavily loaded machine.

## Reproduction, with the protocol of 3522a35

| Case | What the model lacked | Result |
| --- | --- | --- |
| `host-overload-forced` | Hosts near their capacity, and page faults for growing memory. The costs are guesses, changed together | 52.9 s against a bound of 18.8; a stall of 24.6 s; 918 MB |
| `reordering-group` | A sender that wakes late, and so sends batches back to back | 3.5 to 5.9 copies; 1.00 without late wake-ups |
| `halved-site-link-group` | | 1.38 copies and a flood of 3.5 s. The lab's stalls of 10 to 18 s are not reproduced: 2.1 s |
| Seed 1400 | TCP's queue counted against the sender's socket, and had no limit | It finishes. Seeds 2237 and 2590 still did not |

## Causes and changes

Ratios are over the lower bound. The changes were measured together, each on the case that it concerns.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| Timestamps of adjacent group batches overlap, so an overtaken packet counted as 16 MB delivered | Order them by their byte count | 5.28 copies | 1.00 |
| The loss test covered 80 ms, so a slow path tolerated 50%. Paths behind one policer learned its loss as random | A cumulative sum test; high loss must remain at half the rate | `policer-relay`: 1.61 copies | 1.12 |
| In-order jitter lifts all delays, but consecutive ones differ little | The target includes the variation within a sample | 1.64 | 1.04 |
| Slew of 500 ppm exceeded the allowance of 250 | The allowance follows the minimum's slope | 1.46 | 1.05 |
| The loss test, and a stream's target of 25 ms above a queue of 20 | 15 ms | `saturated-stream-relay`: 1.54 copies | 1.07 |
| After an MTU decrease, the group's dropped packets probably still filled the member's link | Group packets shrink to 1,280 bytes at least | Real: 2.7 to 6.2 s lost | None, in one run with the controller below |

Leaving the group did not help in the last case: 5.0 to 6.1 s. A first rule for high loss took a path with 20% random loss to the lowest rate.

The 77 cheapest of seeds 1 to 150, which were also used for tuning:

| Version | Verdict | Healthy | Cases with a flood over 2 s | Longest flood (s) |
| --- | --- | --- | --- | --- |
| 3522a35 | 1.139 | 1.208 | 14 | 26.5 |
| The changes above | 1.119 | 1.189 | 2 | 5.5 |
| With the controller below | 1.103 | 1.162 | 6 | 14 |

The larger target costs competing TCP: from the sender's host it gets 0.37 and 0.27 of its fair share by group and relay, against 0.54 and
0.50. A near-final build left real TCP 27% and 31% of the link, against 30% by group before.

## Keeping members in a site that is behind: built, not adopted

With 300 real members and a forced rate of 12 Mbit/s, a site whose link carried half of that for 10 s was offered 1.39 and 1.59 copies.
In those runs, 30 and 20 bindings moved from a parent in the site to one outside, nearly all while the site caught up. Each carries a second copy of its stripe.

The simulated counterpart has 40 members behind the link:

```sh
build/treecast-sim run --racks 3,3/7,7,6 --receivers-per-host 2 --size 45MB --loss 0.1% --batch-interval 1ms \
    --shared-queue 131kB --site-rate 36mbit --max-rate 12mbit --min-rate 11.8mbit --rate-window 200s \
    --fault 6.5s:input-link-rate:site=1:6mbit --fault 16.5s:input-link-rate:site=1:36mbit
```

| A member may not leave its site | Copies, seeds 1 to 6 |
| --- | --- |
| No rule (kept) | 1.20 to 1.29 |
| While its stripe is level with its other stripes | 1.23 to 1.33 |
| For an unfit parent, while a predecessor in the site answers and is not slow | 1.17 to 1.26 |
| The same, also for a slow path | 1.17 to 1.20 |

On 12 unseen seeds, the third row lowered the mean from 1.245 to 1.213 copies, and raised the longest stall from 4.6 to 5.4 s. It changed 16
of the random fleets 9301 to 9420. Two offered a shared link far less (1.49 to 1.24 copies, and 1.36 to 1.08), but healthy members took
35% longer in two others, and seed 9404 went from 1.10 to 1.90 times its bound. The last row was not scored; it would keep a member
at a parent with a slow upload.

## One controller at the sender: built, not adopted

Members report only measurements: congestion, which counts with its rack's median, and their service rate. The sender alone probes, and
treats its socket's queue (`SIOCOUTQ`) as one more path. Group cases improve from 1.117 to 1.076, and the sender receives a quarter fewer packets.

- A service rate averaged over 300 ms fell to 2 Mbit/s whenever a repaired hole released a backlog: 1.150 overall. It needs about 3 s.
- Real TCP to one of four members gets 3% to 27% by group. Its queue stands at that member's port, which the rack's median probably hides and the
  sender's socket cannot see. By relay it gets 36% and 38%.
- Relay behind policers is slower, and a lagging member stalls a stream with small spools for 6.7 s, against a limit of 5.

Next, keep each member's own congestion for the rule that slows by 10% for a minority.
