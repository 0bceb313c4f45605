# The pull engine

## The problem

At 5,000 receivers, release 0.4.0 left the machines idle half of the time, and one starved machine tripled the time to the verdict. A member paid
for timers by the second, every path shared the sender's one rate, and nobody knew who was already fetching a byte. Three attempts to improve
those rules had left all three causes, so `src/protocol/pull` replaces the mechanism. It is the default, over TCP. The simulator uses datagram connections.

```
TREECAST_ENGINE=push build/treecast-sim score --case '*-relay'    # the old engine; also `run`, `fuzz` and real processes
TREECAST_ENGINE=datagram /usr/bin/python3 -m pytest tests/process/test_scenarios.py
```

[slow-suppliers.md](slow-suppliers.md) has the later work on full uploads and slow suppliers, and [lab-125.md](lab-125.md) the runs on 125 machines.
All figures are **simulated**, one seed each, unless they say otherwise. Ratios are over `treecast-sim score`'s lower bound.

## The structure

| Part | Job |
| --- | --- |
| `PullServer`, `PullClient` | Sends what a member has requested once it is available, and answers queries. Has no policy |
| `Peer` | One node's liveness and connection |
| `LaneRouter` | Selects the parent of one stripe: the node at which requests may wait |
| `Lane` | Assigns the stripe's missing ranges to nodes, within their `Credit`, and cancels overdue ones |
| `Cursor` | Compares the lanes with each other, and applies the rate caps |
| `Puller`, `PullFetcher` | The live and the back-fill cursor; the group, the windows and the rate floor |

## Where it departs from the plan, and why

| Plan | Built | Why |
| --- | --- | --- |
| Whole frames rotate over the stripes | Blocks of 250 kB at fixed log offsets | A request can name bytes whose frame does not exist yet, so no header has to travel first. A head needs 670 ms to send a 1 MiB frame to eight children at 100 Mbit/s, which is 3% of the shaped benchmark. The cost is one aligning copy before a direct write; [receiver-write-path.md](receiver-write-path.md) has its size |
| A scope's head grants leases | The node outside the scope names the members that already fetch from it | Everyone who would cross asks that node anyway, and it sees who really fetches. There is no head to lose, and a member without a path never holds a lease. Members that cross in the same 100 ms take a duplicate until their next query. A site's [budget](site-budgets.md) does have one holder |
| Peers announce what they hold | A member asks, by datagram, when a lane is late, and every 1.5 s otherwise. Each record says how far its server is | Nothing is sent for each block to nodes that do not need it. A datagram does not wait behind data or a TCP timeout, and needs no connection to each candidate |
| Small losses are repaired by datagram | By the same requests | One mechanism. At 1% loss, the group cases are as fast as before |

No cycle of waiting requests forms. A request waits at an earlier member of the stripe's order, or at one that imports the stripe into a scope
that both share. Take the widest such forward edge of a cycle: the importer's own edge leaves that scope, so it leads backwards, to a member before the
whole scope, and a return would need a wider forward edge. `StripeRoute::detour` keeps an importer from returning to a predecessor that waits for it.

## What each change gained

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Requests reach 2.5 s beyond the prefix, and at least two frames, instead of 6 MB | `narrow-site-link`: verdict; stall | 2.50; 26 s | 1.26; 7.3 s |
| | `slow-local-members-relay`: stall | 10.8 s | 4.2 s |
| A parent counts as behind after 0.9 s instead of 0.3 s | `32x100mbit-loss0-relay`: copies from the sender; moves for each member | 1.13; 30 | 1.03; 0.2. The verdict went from 1.16 to 1.32, and with 1% loss from 1.21 to 1.15 |
| A near holder beats a far one even if it is behind; a backlogged parent is left only by a member without a backlog; a slow stripe crosses a link later | `starved-host-relay`: copies into the starved host; verdict | 3.45; 56.1 s | 1.17; 52.3 s |
| A supplier whose lane keeps falling behind is penalized | A root with a tenth of the upload; 10.5 s are possible | 146 s | 11.2 s. Giving only the excess to a farther node took 16.6 s, because the oldest blocks still went to the slow one |
| Only a supplier that is level in the stripe is blamed, and a member behind a penalized parent still reports a route | Random fleets 77, 154 and 188: verdict; stall | 3.1, over 4, over 4; 24, 49, 155 s | 1.28, 1.91, 1.07; 1, 10, 4 s. The previous row had caused this: whole subtrees moved to the sender |
| Bytes that exist are requested after 0.3 s if the group's source is idle | Fault seed 65: a gateway announced a stripe that it had already received | No verdict | Delivered |

The first row's timeout for a starved parent also rose, from 2.4 to 3.6 s.

## The first attempts where every upload is full

With equal links and no multicast, every head forwards exactly as much as its link carries, so any idle moment is lost for good. The old engine
sends all stripes at one rate just below the links'. Independent connections share an uplink unevenly instead. A stripe that gets more than its eighth
cannot be forwarded, one that gets less idles its heads, and the horizon then stops everyone.

100 MB to 32 members at 100 Mbit/s, where 8.5 s are possible and the old engine takes 8.83:

| Variant | Blocks of 250 kB | 64 kB | 16 kB |
| --- | --- | --- | --- |
| As built | 10.16 | 9.95 | 10.14 |
| `--max-rate 93mbit`, which allows 9.1 s | 10.13 | 9.15 | |
| `--max-rate 98mbit` | | **8.74** | **8.66** |
| Queues of 4 MB instead of 250 kB | 10.93 | | |
| Downlinks of 1 Gbit/s | 10.11 | | |
| A send buffer of 100 kB, for back-pressure from the uplink | 11.57 | 10.43 | |
| Each server keeps its backlogged clients within 100 kB of each other | 9.88 | **8.99** with 1% loss | |
| The same, with records of 8 ms instead of 25 | 10.03 | 9.71 with 1% loss | |

- The uplinks are the cause, and neither the downlinks nor the queues' size.
- An even, smooth sender is enough: everything below it is then limited by its input. Blocks of 250 kB are not smooth at this rate, since one of
  them is 160 ms of a head's link.
- **Keeping clients in step failed.** The 8.99 above was a lucky run. With the final controller, a server held a client two records ahead of the slowest
  while that client's connection saw a queue of 0, 1 or 3 ms. `32x100mbit-loss1-relay` took 1.19 to 1.34 instead of 1.15, and `three-sites-relay`'s healthy
  members 1.64 to 2.0 instead of 1.24, with 2.6 copies across a link. Twelve hard random fleets went from a median of 1.22 to 1.42 or more. First records of 32 kB gained nothing either.
- What is left to try is the variant that did work: the sender releases the log at one rate just below its *own* uplink's, in blocks that scale with the
  dataset's size. The queueing delay that all its connections share shows that rate. It holds back no site, since none can be faster than the sender.
- Without any reaction to lag, the 250 MB case took 1.51 instead of 1.16, so moving overdue ranges does help.
- I first blamed the first version of the congestion controller. Its replacement changed little.
- **Real processes** over TCP with BBR took 1.47 T1 in `32x100mbit-loss1`, in one run on saturated CPUs, and 1.65 at 50 Mbit/s. TCP's acknowledgments also
  share the full links, so it may be the wrong connection for slow ones.

## Against release 0.4.0

Real processes on an idle machine with 32 virtual CPUs, three alternating runs of `bench.compare`, with 9a7286a and bec8b8fb. The last five cases ran side by side on
separate CPUs, with datagram connections.

| Case | 0.4.0 | Old engine, new storage path | Pull, datagrams | Pull, TCP |
| --- | --- | --- | --- | --- |
| `fast-relay`, Gbit/s; `mbuffer` reached 9.7 to 11.7 | 4.02, 4.34, 3.99 | 4.11, 4.52, 3.84 | 3.31, 4.24, 3.60 | **6.05, 6.33, 5.93** |
| Its heads, CPU s/GB | 2.6 to 2.9 | 2.7 to 2.9 | 2.7 to 2.8 | 2.9 to 3.7 |
| Its sender with file digests, CPU s/GB | 3.4 to 4.0 | 3.2 to 3.3 | 4.3 to 5.6 | 3.6 to 4.1 |
| `fast-multicast`, Gbit/s | 5.53, 5.46, 4.66 | **3.74, 4.00, 3.89** | | |
| Its leaves, CPU s/GB | 1.9 to 2.2 | 2.5 to 2.8 | | |
| `unequal-sites`: the worst site over its T1 | 2.21, 2.16, 2.05 | | 1.38, 1.39, 1.37 | |
| `site-return`: copies | 6.03, 6.03, 5.92 | | **1.07** three times | |
| The same: highest rate over the cap | 6.1 to 6.6 | | 1.02 to 1.03 | |
| `relay-faults`, over the bound | 1.25, 1.21, 1.24 | | 1.44, 1.43, 1.41 | |
| `cpu-by-rate`: CPU s/GB at 80 Mbit/s | 9.7, 8.5, 8.6 | | 6.3, 6.6, 6.1 | |
| The same over that at 800 | 2.52, 2.04, 2.04 | | 1.73, 1.88, 1.68 | |
| `8x1gbit-loss1` by relay, T1 | 1.15, 1.16, 1.16 | | 1.20, 1.17, 1.22 | |

The engine wins where sites differ, and loses where all uploads are full. Multicast on the default engine has become a quarter slower on 12 CPUs; on four
it is unchanged. Under `perf`, in one run each, it reached 2.65 against 5.15 Gbit/s. Sealing took 5.1 instead of 1.9 CPU seconds, so most of the data was
also sent by unicast: members lose the group's packets or leave it. The pool's wake-ups and page faults take about 4 s more than the old threads did. Which of the
data path's changes causes the loss is not isolated. That machine has no VAES, so AES-GCM takes 0.44 s/GB each way, a third of the relay's CPU time over TCP.

## Deleting the push engine

The push engine's bindings also carried the reports. Their rules for reports are kept unchanged, in `ReportUplink`, `ParentSelector` and `ReportHead`, and
all else is gone: 3,868 lines removed and 848 added, tests included. `Request` has 13 fields instead of 25. The last commit with both engines is 341e98bf.

Rebuilding the report tree on the lanes' routes would have removed the second parent search. It was not done, because reports must fail over while no data flows,
and the lanes query nobody then.

## Not done

- A member does not yet consult its own base when its peers have lost the reuse map.
- The datagram controller and BBR still leave competing CUBIC flows too little.
- `fuzz --only-archives --seed 55` ends with an explicit `data_expired` at a member whose damaged segment nobody else retains. It is not known whether the
  check or the product is wrong.
- A push's start-up surveys, 4 s with absent members, do not count towards `--deadline` unless the push restarts.
- `cancel` took 6 to 8 s in `test_earlier_records.py` on an overloaded machine, and failed where that exceeded its timeout. The old code took as long.
- Fault seed 484 takes 13 CPU seconds, ten times the usual. The cause is not known.
