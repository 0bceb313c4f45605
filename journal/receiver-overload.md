# Receivers under overload

## Problem

Ten receivers on one CPU, offered 600 Mbit/s, took 20.9 s for 540 MB and grew to 365 MiB each. Their trace showed holes that stayed
unrepaired for 4 s. Group data, heartbeats and repairs shared one socket, whose queue held over a second of data.

## Steps

One run each, and each row includes those above it. The simulated fleet is `host-overload-forced` with 12 hosts, of which one is slow
for 4 s. Its bound is 19 s.

| Change | Ten receivers on one CPU | Simulated |
| --- | --- | --- |
| 3522a35 | 20.9 s, 365 MiB | 40.6 s, 628 MB, 64 moves per member |
| A socket for the group, which admits nothing after an overflow until it is empty. The member back-fills that range | 22.5 s, 192 MiB | With 47 hosts: 50.7 s against 52.9 |
| A parent must be unfit for 0.6 s, and is then held down | | 32.2 s, 298 MB, 53 moves |
| Fetched and served back-fill halves in 100 ms while the group's socket has a queue. A child that lacks nothing keeps its parent. Reading pauses at a smaller storage backlog | 17.9 s, 132 MiB | 25.6 s, 148 MB, 6 moves |

The second socket alone gained no time. Back-fill costs both of its ends more than the group's data, displaced that data, and so caused more back-fill.

## The lab

125 two-core machines with five receivers each, 1.3 GB forced to 550 Mbit/s, in this order. The new code is the last row above, with debug
logs. The copies were not hashed.

| Code | Verdict (s) | Median host (s) | Peak memory (MB) |
| --- | --- | --- | --- |
| New; the hosts started up to 6 s behind the schedule | Unfinished at 36 | 20.6 | 304 |
| 3522a35 | 19.6 | 19.5 | 105 |
| New | Unfinished at 33 | 19.5 | 273 |
| New | 19.5 | 19.4 | 81 |

In the third run, the members of the three last hosts left the group. The traced one had fallen below a third of the sender's rate for a second.
It lost its socket's queue and its live cursor, and started relay at 30 Mbit/s. A member now stays while its peak goodput of the last 12 s
exceeds that third. [capacity-limit.md](capacity-limit.md) has the lab runs with this rule.

## Wrong guesses

- A member whose predecessors are all silent while another node answers need not be the top of the tree. Letting all such members probe
  the sender gave it 1,499 packets/s at the start of a simulated fleet of 30,000.
- Without the move that passes an overload on to a later node, the busiest head relays 1.34 copies after a root fails.

## Open

With that last rule, the ten receivers took 14.6 s at 400 Mbit/s and 21.7 s (204 MiB) at 600, one run each on a loaded machine. That is no gain at 600:
their CPU time rose from 2.5 to 4.0 s/GB, probably because they serve each other's back-fill from disk on the same CPU.
`python3 -m bench.overload --size-mb 300`, whose receivers count as separate hosts, gave 147, 290, 253 and 291 Mbit/s at 0.5, 1, 2 and 3 times the capacity, with at most 171 MB.
