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

## Recognising a slow head

On real processes, `three-sites` by relay usually took 28 to 29 s, but three of six runs took over 33 s. In a stream with a 4 s buffer,
a healthy child was ejected with its slow head in 7 of 34 runs. In both, the head called itself slow only after 15 s or more.

The first guess was that base delays had been measured with a full queue. A trace of each node's state every 250 ms showed otherwise.
A head had to be far below the sender's rate for 600 ms without a break. But its own subtree had pulled that rate down to 30 Mbit/s
against its 22, or the full buffer had stopped the sender. The same flaw kept a slow head's children with it for good when a
small dataset had been sent before they noticed. Meanwhile every parent held megabytes more than the head, and healthy nodes were
within one run of most of their parents. `FetchLagDetector` uses that signal.

Simulated, in T1 for the healthy members, with four seeds:

| Rule | 10 MB with a head at 5%: relay, multicast | Slow root, relay | All restarted, relay |
| --- | --- | --- | --- |
| The sender's rate only | 22 to 23, 19 to 21 | 1.34 to 1.39 | 1.21 to 1.29 |
| Slow if 0.8 s behind most parents (one seed) | | 1.44 | 1.44 |
| The same if the lag also grows | | 1.33 to 1.48 | 1.21 to 1.38 |
| A growing or long lag starts the comparison of paths, and decides alone after four periods. Kept | 6.5 to 17, 3.5 to 3.8 | 1.34 to 1.39 | 1.21 to 1.29 |
| Also, one stripe may use the whole rate when the sender is idle. Kept | 4.2 to 5.9, 3.5 to 3.8 | | 1.21 to 1.29 |

The second and third rules also marked the slow head's victims, whose children then moved too. The last row cures a child whose estimate had
fallen to 2 Mbit/s: it asked its new parent for half of that, and an estimate grows only to 1.6 times the goodput.

With these, ten real `three-sites` runs took 27.8 to 28.5 s, and none of 36 real streams ejected a healthy child.

A single stripe gets only the four-period rule. With 100 receivers, 32 children per head and the root killed, the push took over 3 T1
in 2 of 18 seeds before, in 5 with both rules, and in none with that one.

Other attempts:

- Leaving a lagging parent whose stripe is half a window behind cured `three-sites` too. But it took a site behind a halved link from
  1.29 to 1.47 T1, and from 1.37 to 1.58 copies. Dropped.
- Two stripes of one child had drawn the same departure slot, and swapped parents every 240 ms. The slot is now drawn after each move,
  which changes the simulated times by less than their spread.

## Healthy stream members beside a slow head

A sweep of 1,000 simulated streams varied the fleet (2 to 30), tree, data path and buffer (2 to 12 s), and slowed one head's link or disk.

| State | Streams that ejected a healthy member |
| --- | --- |
| Before the rules above | 18 |
| With them, and a child no longer tolerates a slow parent that supplies most of its stripes | 5 |
| A deficit in the one congested stripe suffices to leave its parent; balancing avoids parents that have timed out | 4 |
| The same without that avoidance. Kept | 7 |

The avoidance kept orphans on the sender for 7 s after a false timeout, which 5% loss causes at start-up. With one of 8 relaying receivers
paused for 1 s, the simulated sender sent 1.19 to 1.26 x the data in place of 1.14. Without it, that is 1.13 to 1.14 for five choices of the
receiver. For the other three it is 1.26, because the paused head now counts as slow while it catches up.
Real `8x1gbit-loss5` relay runs show no gain: with and without the avoidance, one of five still put an extra stripe on the sender.

Leaving whenever that stripe is behind gave 3, but doubled the moves behind a shared slow link. Three of the ejections were traced.
In two, of three receivers each, the healthy member stayed with the slow one, and the sender was its only other candidate. In one, a queue
of 4 s delayed the head's view of its parents. Three or four more streams stall a healthy member for 10 to 13 s (12 before); the three examined had such a queue.

## A head that is slow for a moment

The extra stripe was traced in a real `8x1gbit-loss5` relay run. One head was short of CPU, received about 500 Mbit/s against the sender's 900 for
a second, and rightly called itself slow. The second member of its stripe has no other predecessor, so it moved to the sender.
Three seconds later the head had caught up. But the move had raised the wait before a return to 20 s, and had barred load balancing from that head.

In a push, the first move away from a slow parent now has neither effect, since the parent itself reports when it has caught up.
A move away from a congested path has no such evidence, and still backs off. The detection of slow heads is unchanged.

The simulator reproduces the fault if receivers pause repeatedly, for up to 2 s in total: 30 of 60 such schedules moved a child to the sender.
Twelve of those, with 2.5 GB:

| First move away from a slow parent | Mean T1 | Sender's bytes over the data | Of 1,000 streams, ejected a healthy member |
| --- | --- | --- | --- |
| Backs off | 1.36 | 1.25 to 1.35 | 5 |
| Does not | 1.25 | 1.13 to 1.18; one unchanged at 1.26 | 6 |
| Does not in a push. Kept | As the second row | As the second row | As the first row |

In 31 other simulated cases with slow, lossy or restarted hosts, the healthy members' time never rose by over 0.001 T1. A restart of all 32 receivers made 138 moves in place of 69.

Eight real runs afterwards took 1.22 T1 (1.19-1.30) with 9.2 of 10 CPUs busy. No member changed its parent, so they do not exercise the new rule,
and their spread has another cause, probably the CPUs. They also had [cheaper page faults](window-page-faults.md).

## A rack that fails host by host

The one-way partition scenarios stall for 2.6 to 3.8 s, and the crash scenario for 1.3 to 1.5 s. The direction is not the cause. The runner
kills a rack at once, but partitions its 31 hosts one after another, which takes about 4 s. Each orphan binds to an earlier member of its rack,
which is about to fail too. A survivor below that chain has a parent that answers throughout, so it waits for the 2.5 s timeout for a
parent that is cut off or delivers nothing.

Simulated stalls, over both trees and both data paths:

| The rack's hosts fail | Crash (s) | Inbound partition (s) | Outbound partition (s) |
| --- | --- | --- | --- |
| At once | 1.0 to 1.3 | 1.0 to 1.1 | 1.0 to 1.4 |
| 100 ms apart | 2.9 to 3.1 | 2.9 to 3.2 | 2.9 to 3.2 |
| The same, leaving a cut-off parent after 1 s | 2.9 to 3.1 | 2.9 to 3.2 | 2.9 to 3.2 |
| The same, after 0.5 s | 1.5 to 3.0 | 1.5 to 3.1 | 1.7 to 2.8 |

The timeout stays. Even 0.5 s misses the goal of 2 s in half of the cases, and leaves a direct orphan almost no time to move before its subtree does.
