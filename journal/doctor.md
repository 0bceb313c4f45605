# Checking a fleet

## Problem

A transfer hides most misconfiguration: it relays around missing multicast, shrinks packets and waits for slow disks.
An operator needs the causes before the nightly push, for 5,000 hosts, in seconds.

## Options

Only the chosen design was built; the others were rejected by reasoning.

| Option | Outcome |
| --- | --- |
| Push a small test dataset | Leaves a dataset on every host, and a faulty head makes its children look faulty. In a push to 90 receivers, one link with MTU 1400 put 7 members in `small_packets`; `doctor` named only the one |
| Multicast a request, with randomly delayed replies | Does not reach the hosts of most interest, and cannot bound the reply rate |
| Paced unicast requests, one reply each | Chosen. The sender's pacer is also the replies' pacer. It does not test the paths between members |

## Details

- **Loss is not a small MTU.** A padded probe is followed by a small request, and the reply states the largest probe
  received. A failure therefore costs a round trip and not a timeout, and a dead host never looks like a small MTU. A size
  fails after 8 lost probes. Bisection starts from the previous member's result, because a tunnel usually affects a whole site.
- **Replay.** A minimum interval between write tests would still let a replay cause work forever, and would return stale
  results after a repair. Instead each request is signed, and the one that starts the test contains the receiver's challenge.
- **Running transfers.** A slow receiver leaves the group to protect its link, and joining for a check would flood it again.
  Such a receiver reports the group as not checked.

## Measurements

Single runs on a shared, heavily loaded 32-core machine.

| Fleet | Time |
| --- | --- |
| 90 receiver processes, 3 without multicast and 1 with MTU 1400 | 3.4 s, of which 3 s is the multicast timeout |
| 5,000 loopback addresses, none answering | 7.8 s |
| 5,000 members, 1% down (simulated, no latency) | Under 7 s, and at most 135 replies in 10 ms |

## Dead neighbours

With 2,000 dead members on the sender's subnet and 212,992-byte socket buffers, `doctor` failed all 8 healthy members. A
datagram for an unresolved address waits in the kernel for up to 3 s and is charged to its socket, so a few hundred block
it. A push's offers share the data socket, so the fix belongs below both.

| Option | Outcome |
| --- | --- |
| Limit the bytes queued for silent members | Not built. An estimated 16 dead members a second: two minutes for 2,000 |
| Ask the kernel for each neighbour's state | Not built. A netlink exchange for each datagram |
| More sockets on free ports | Not built. Firewalls and the duplicate-name check expect one source port |
| A second socket on the same port, replaced when full | Chosen. `SO_REUSEPORT` with a one-instruction program keeps all arrivals on the main socket |

The neighbour table is the second limit. The poller starts a query only while its estimate of unevictable entries is
below three quarters of `gc_thresh3`. A push is not limited like that, because dead members would then starve live ones.

## The addresses that a send uses

Members answered `doctor` at the packet's source address, but report to a sender at its announced address, so a sender
behind NAT passed. They now answer at both, and the copy names the translated address. For the paths between members, a
member forwards the signed request to each planned parent, which answers to the roster address in it and needs no state.
