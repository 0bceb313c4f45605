# Archives of a stream

## The problem

A member that was down for longer than its neighbours' spools lost bytes for good: after 11 minutes at 200 Mbit/s. A member with a large
spool did not help reliably. With one among 30, four of five returning hosts skipped bytes that it held, because it was not their neighbour.

## The design

The roster names the archives, so every member knows them. `LateJoiner` queries them like neighbours, and `LaneRouter` makes the nearest one
the parent while no predecessor has a route.

| Question | Chosen | Other options |
| --- | --- | --- |
| How a member fetches | The archive is its parent, and the member reports a route. Members that return together then wait at each other, and importers keep further copies off a link | As a mere holder, the archive leaves the member without a route, and each of a rack's members crosses the link itself. Not built |
| Cycles | The archive is the parent only while it holds the first missing byte, so no request waits there for long. `StripeRoute::detour` keeps the archive from waiting at that member | |
| When archives are queried | Only for released bytes, or once a node has answered that it has trimmed them | In every search: a failed head would send its whole subtree to one host |
| A full archive | Deletes its oldest data, read or not | Keeping unread data, as others do, would stop every archive without a reader after a few bases |
| A limit on an archive's clients | None. Each has one connection, and children leave a slow parent | The sender's limit of four would let four slow members block all others for hours |
| Other values of `role` | Ignored, since exports of an inventory have such a column. A near miss such as `archives` is refused | |
| The encoding | Optional columns follow the members, only if used, so stored rosters keep their digests | |

## Measurements

`python3 -m bench.streams archive`: nine members on links of 1 Gbit/s, a stream of 200 Mbit/s, and a rack of three that returns 400 MB behind.
One run each, on 12 CPUs beside builds, so the latencies are noisy. They are those of the slowest live reader.

| Path | Catch-up | Latency before, p50 / p99 | Meanwhile |
| --- | --- | --- | --- |
| Relay | 7.6 s | 0.034 / 0.114 s | 0.061 / 0.217 s |
| Multicast | 15.4 s | 0.028 / 0.073 s | 0.037 / 0.145 s |

The live stream keeps its rate, but its latency up to doubles. The catch-up fills the archive's uplink, and shares the CPUs; the two are not separated.

Simulated, a returning rack of five took 2.06 times its missed 4.4 MB from a remote archive by relay, on the wire and with the archive's ordinary share of the live stream.
The test counts only the missed bytes, and its rack of four stays below 2.

## Not done

- A new member holds the release point until it has caught up or is ejected, which takes 90% of `--buffer`. With a buffer of under 16 s, the producer can then wait for up to 7 s.
- An archive serves neither the bytes before its own gap nor a stream that was replaced.
- Without an archive, [a late member can still skip twice](bugs/late-joiner-skips-twice.md).
