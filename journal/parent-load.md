# Choosing parents by load

Unless stated, figures are simulated, one seed each.

## Problem

In a push of 40 GB to 5,000 receivers, a whole site ended up in catch-up at about 120 Mbit/s and never recovered. The first guess, a
restarted rack, was wrong: five such runs with 400 receivers all caught up at 540 to 700 Mbit/s. The members that limited the sender
were spread over one site, and the trouble began before any fault.

1. A host with 3% loss cannot fit its repairs beside a group that fills its link, so it leaves the group. It did not count as slow,
   its children waited for its repairs, and they left too. With 150 receivers and 5 such hosts, members left the group 103 times.
2. A relay tree at full rate congests every link. Children took that for a bad parent and moved to the first candidate in plan order,
   whatever its load, and each move quadrupled the wait before a return. A restarted site of 300 made 830 such moves in 20 s.
   Runs of 1 MB, used to speed up the simulator, provoke this; with 256 kB it made none.

Small relay runs showed the same cause: their time was always the busiest head's bytes plus about 0.05 T1.

## Options

| Change | Result |
| --- | --- |
| Heartbeats carry the count of relayed bindings. An adopted child of an overloaded parent moves to a less loaded one | 32 receivers by relay: 1.46 to 1.27 T1 with the root killed, and 1.64 to 1.35 with a slow root. Kept |
| A move away from a slow or congested parent needs a candidate with room | With the row above: 830 to 372 such moves, and 484 to 504 Mbit/s. Kept |
| A child leaves a parent that is half a window behind the group | 103 to 17 departures, but 4,894 parent changes: the candidates were blocked a few bytes later. Dropped |
| A head says that it lags, and children that follow the group leave it | 103 to 50 departures. Kept |
| The same as soon as its stripe is half a window behind | No fewer departures, and 469 needless moves among 300 healthy receivers. Dropped |
| A head gives half of its repair rate to the stripe of its subtree | 50 to 16 departures, but 0.005 T1 more in every multicast case, as eight roots overloaded the sender at start-up. Dropped |
| The same in proportion to the head's random loss | 14 departures, and no cost. Kept |

Moves that only even out two loads can stop at 10 children, where 9 is the optimum: the 7 orphans of a root must form a chain, since
each may only bind to an earlier one. So a child also moves when that merely swaps two loads, if the new parent is later in the order.

## What remains

At 1 Gbit/s the receive window holds 1.2 s, so children that miss the same packet as a lossy head can still leave the group with it.
With 5 of 40 hosts at 5% loss, members left it 10 times, and before these changes never.

Moves away from slow parents and moves that balance the load can still feed each other. In one of two 40 GB runs, a restarted rack of 44
made about 1,200 moves in 30 s and finished 42 s later than in the other. It recovered by itself.

One adoption makes a head relay 9 stripes in place of 8, so a failure slows a saturated relay push by an eighth. The failed head's
parents have a free slot each, but they are its descendants in its own stripe.

A sender's site that feeds two others sends one copy more than it has links. With 4 hosts there, that is 10 stripes each and 1.36 T1;
the push takes 1.39 to 1.43. `--chain-sites` removes it.

## Two faults that the changed schedules exposed

Seed 38485: the only root of a stream was ejected because its data had expired, and its receive window stopped the sender for good.
Ejected roots no longer limit the sender.

Seed 12672: a cut-off member returned to a parent that worked intermittently, and was ejected as unreachable. Preferring the sender
did not help, because that had already adopted two members. It now reserves two more adoptions for members whose reports have stopped.

## A slow head by relay, on real processes

`three-sites` by relay usually takes 28 to 29 s, but three of six runs on a busy machine took over 33 s. The logs of one show two causes.
Neither is fixed, and 24 simulated seeds show no such outlier.

- The slow head fell behind after 3 s, but its children saw it as slow only after 15 s. Until then they fell behind with it, because a
  relaying child tolerates a lagging parent. `Fetcher::locate_bottleneck` decides that; why it took so long is not known.
- Two stripes of one child had drawn the same departure slot, and moved back and forth between two parents every 240 ms.

Drawing a new slot after each move, and leaving a lagging parent whose stripe is half a window behind the others, gave 27.9 to 28.8 s
in ten of ten runs. The two together also took a simulated site behind a halved link from 1.29 to 1.47 T1 or more in four of four seeds,
and from 1.37 to 1.58 copies into the site. So they were dropped. They were not measured separately.
