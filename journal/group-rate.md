# The group's rate and the rate floor, with the pull engine

Figures are **simulated** unless they say otherwise. The real ones come from a machine with a load average near 100, so they are noisy.

## The problem

Four controllers set the sender's rate: the members' lower quartile, the median root's limits, the capacity limit and a concession to a minority.
The last two spared slow members, because back-fill was expensive for them. With the pull engine, only the quartile remains, within the caps and the circuit breaker.
Removing the others exposed two faults in what members report:

1. **Overshoot.** A path's estimate follows the kernel's arrival times, so it knows nothing of the CPU. An overloaded host is also late to correct its report.
   The sender reached 3,200 Mbit/s on hosts that carry 700, and 51 departures from the group followed among 60 members. The roots' windows had hidden that.
2. **Pessimism.** A member with over 6 MB in its storage pipeline reported 0.9 to 1.07 times its progress. That much is normal on a half-idle host, and the lower
   quartile of such noisy reports is below the rate that caused them. On 125 real machines, the group ran at 345 Mbit/s while the hosts idled 45% of the time.

## What a member reports

`HostCapacity` bounds the report. The simulated fleet has 12 two-core hosts with five receivers each, four of them at 55% to 90% of the speed. It gets 800 MB, with two
or three seeds. The real case is `bench.compare fast-multicast`, with every run listed; 0.4.0 had reached 4.7 to 5.5 Gbit/s on the idle machine.

| Bound | Median host, s | Departures | Real Gbit/s | Real unicast, copies |
| --- | --- | --- | --- | --- |
| None (1.3 GB) | 21.7 | 51 | 1.9, 4.6, 3.0, 4.2, 5.4, 3.3, 3.4 | 0 to 0.67 |
| A headroom that any backlog over 6 MB resets (1.3 GB) | 15.7 | 10 | 1.1 | 0 |
| The same, if the backlog lasts 200 ms (1.3 GB) | 16.8 to 17.4 | 26 | 2.2, 2.7, 1.7, 3.5 | 0 to 0.11 |
| 1.5 times the peak, beside the old limit for a backlog | 8.9 to 9.7 | 20 | 3.2, 2.2, 2.3 | 0 |
| The progress, plus what fills a backlog of 28 MB in 250 ms | 12.1 to 12.5 | 30 | 5.0, 2.6 | 0 |
| **A headroom that only a backlog over a third of the window resets**; simulated with a quarter | 12.1 to 12.4 | 15 to 20 | 2.9, 2.8, where the sender lacked CPU time | 0 |

- The first three bounds kept the threshold of 6 MB, and all were slower than none on real hosts. The simulator's storage has no such pipeline, so it preferred them.
- A headroom without memory compounds: the rate grew by half in each report's round before any backlog showed, up to 1,350 Mbit/s.
- The host at the lower quartile needs 11.4 s, so the chosen bound follows the quartile. The medians below that outran it.
- Without a bound, members lose the group's packets and fetch them again. That was the protocol's share of the slower multicast.

## A slow host leaves the group

An overloaded member used to stay in the group, skip ahead, and back-fill. It now lags like any slow member, and pulls in order. With 1.3 GB and the second bound:

| | Median host, s | Verdict, s | Longest stall, s |
| --- | --- | --- | --- |
| The push engine, which slows the group | 20.0 | 24.5 | 3.9 |
| It stays (`OverloadPolicy::kBackfill`) | 15.1 | 30.5 | 6.9 |
| **It leaves** | 15.7 | 36.8 | 3.2 |

**Leaving costs the slowest host about 1.4 times as much CPU time per byte**, because its five receivers also relay to each other. On the real machines, a host took
24 s/GB by relay and 19 by the fan-out layer. Staying is therefore faster for a mildly slow host, but the receivers of one host then have different gaps.
In `starved-host-group` they brought five copies into their host. The choice needs a comparison on real machines.

`starved-host-group` still takes over 130 s against the push engine's 82. Its model charges 11 s/GB for the link ahead of all processes, with no bound on that queue.
Above 580 Mbit/s the slow host's members do not run at all, so they cannot leave until the group has ended. Afterwards they left each other for outside suppliers.

## The rate floor

The evidence used to come from a member's parents. With one stripe, a rack's entry has none in its rack, and was ejected for the rack's link. A `NeighbourSurvey`
now asks one random member of the rack, and one of the site, every 300 ms while the member is below twice the floor. The floor's window runs while they hold
the first missing byte of most stripes. An answer stays true until the member has fetched those bytes, so lost answers do not restart the window.

An offer does not prove that the member's own link is the limit. A member at risk therefore tries the group again, and with one stripe another parent.
Avoiding that parent for only 3 s failed: members returned to a narrow upload, and one of three seeds ejected a healthy member.
The converse also ejected healthy members behind a rack's narrow link: they avoided the neighbour that offered the bytes. A member at risk now ends such penalties first.

Joining a flooded link again failed twice with real processes. Unicast displaced a third of the group's packets, so the member left again. When it stayed instead, slow
repairs filled its window within 3 s. While it loses packets after a retry, it now stops its back-fill, limits repairs to 15% of the group's rate, and has a larger window.

A member with 35% loss now keeps 12 to 14 Mbit/s, so the tests of a floor of 12 use 45% and 50%.

## A policer on multicast

A member does not see its connections' loss, so it cannot compare that with the group's. The root that carries the reports instead suspects a policer if it loses over 6% of the
group's data, the loss depends on the rate, and repairs replace it all. Policers of 10 and 30 Mbit/s start a trial within 3 s. One of 100 Mbit/s causes only 4% loss,
as does a policer on all traffic, and starts none. A random loss of 8% starts a futile trial, which cost no time; 5% starts none.

## Not done

- **Gateways send whole blocks at once.** With multicast islands, links of 1 Gbit/s and queues of 256 kB, a push takes 8.2 s against the push engine's 6.0, and half of the data goes by unicast.
  Pacing at 1 to 2 times the stripe's rate removed that unicast, and took 6.5 to 9.3 s. At 100 Mbit/s with queues of 64 kB it took 10.3 to 16.1 s instead of 10.1, so it was not kept.
- **No window holds the group back.** One from the roots needs exceptions for a slow rack of roots, and the bound above made it unnecessary in these cases.
- **A capped site stays in the group**, which never exceeds `--max-site-rate`. A switch that floods multicast would break the cap otherwise.
