# Sites that only gateways may leave

## The problem

A trial of 0.4.0 behind a firewall that admitted a few hosts of each site took 12 s instead of 5 s, and `inventory` showed 20 of 30 members as
unknown. Some thirty places in the protocol send a datagram to a member of their choice: offers, votes, notices, majority reads, surveys,
`inventory` and `doctor`. Several of them run before the recipient, or the gateway, has any roster.

## Options

Only the last one was built. The others were rejected on paper.

| Option | Why not, or why |
| --- | --- |
| A proxy role in each protocol | Thirty changes, and each new message needs another |
| Tunnel everything | Data would cost UDP's CPU time twice, and the plan's eight entries would all load the same two hosts unknowingly |
| Forward below the protocol, and detect dead gateways by heartbeats | Every member needs the state of remote gateways. A gateway that has lost only its outside link still answers. A one-shot command waits for the first timeout |
| The plan puts data on the gateways. Other datagrams travel in envelopes, on all paths until one is acknowledged | No detection and no timer. It costs up to four copies of a rare message |

## The design

- **Plan.** Stripe s enters a site at gateway s mod n, and leaves it there. The planner reserves the gateway's capacity for those stripes. With two gateways
  in different racks of three chained sites, no host of 900 has more than 8 children. With both in one rack, one has 9.
- **Routes.** The origin chooses the path, so a gateway needs no roster. A recipient without a roster reverses the paths of the copies. Each direction
  is acknowledged separately, for 250 ms. Only paths from a roster are reversed; otherwise two nodes would keep each other's paths for ever.
- **No open relay.** `inventory` has no signature, and a new gateway no roster, so a list of addresses cannot be the only rule. An unlisted address gets a
  challenge under the cluster key first. That costs one round trip in ten minutes.
- **MTU.** A header in front of a full packet would fail every probe, and free fragmentation would pass every probe. So the first of two fragments has
  exactly the datagram's size.
- **Commands' hosts.** Their site is a guess, so they use its gateways, which works from inside and outside. After a second of silence they also try without them.
  The firewall then drops a few hundred packets when an `inventory` ends with retries to a dead member.
- **`--only`.** The selection's roster keeps the addresses of omitted gateways. Without them, its higher generation would have told members that the site has none.

## Measurements

Simulated: 90 members in three sites, 600 MB by relay on 1 Gbit/s links. Seconds until the last running member has finished, from one run each.

| Case | Time | Longest stall | Copies into a site | Busiest upload, in copies |
| --- | --- | --- | --- | --- |
| No gateways | 7.24 | 0.6 | 1.06 | 1.20 |
| Two in each site | 7.40 | 0.7 | 1.06 | 1.17 |
| One of the sender's site dies after 2 s | 8.86 | 0.7 | 1.07 | 1.53 |
| One of a remote site dies after 2 s | 13.09 | 2.2 | 1.08 | 1.92 |

The survivor of a remote site must upload 1.5 copies, and uploads 1.9, because several orphans take the imported stripes straight from it. That is left to improve.

Real processes behind nftables, with `python3 -m bench.gateways`, on a machine that was busy with other work. All three sites are guarded.

| Members | Fault | Push, of 10 s at its cap | Longest stall of the stream | Copies into a site | In `inventory` |
| --- | --- | --- | --- | --- | --- |
| 30 | None | 12.2 s | 0.7 s | 1.14 | 30 of 30 |
| 30 | A gateway is killed | 12.1 and 14.2 s | 0.4 and 0.6 s | 1.15 and 1.19 | 29 of 29 |

With 300 members on 12 saturated CPUs (`--size 4MB --rate 2mbit --stream-rate 200kbit`, one run), all 299 survivors got the push and the stream, and `inventory` listed them.
The push took 46 s instead of 16, the stream stalled for 6 s, and 13 MB entered each remote site for 4.4 MB of data. The run has no counterpart without gateways, so their share of that is unknown.

## What failed

- **A stall flooded the gateways.** At first every starved member could query its backup parents through the gateways, and every member that was cut off
  probed its remote neighbours for reports. With 300 members on saturated CPUs, each gateway forwarded 4,000 to 8,000 envelopes a second, and both remote sites were ejected.
  That load grows with the site. Now only the gateways and their children look across the boundary, and the others look at the gateways. A gateway then forwarded 160 to 330 a second.
- **The test network.** Its sites share one broadcast domain. With 300 hosts, packets took seconds across the sites' links, and no remote member joined. With static neighbour entries, all joined.
