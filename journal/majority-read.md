# Reading a majority through a tree

## The problem

A member that has fetched a version without a sender must read a majority's records before it publishes. 0.4.0 asked one member every 120 ms,
because the kernel's neighbour table has 1,024 entries, which stay for 45 s. That took 292 s at 5,000 members, so a delivered version needed only the
neighbours or a sample, and [a revocation could be missed](bugs/sampled-refresh-misses-revocation.md).

The limit is one round trip for each level of a tree, about 0.1 s over three sites.

## Options

Only the last was built. The figures for the others are estimates.

| Option | Why not |
| --- | --- |
| Each reader has its own tree | 100,000 readers send 10^10 messages |
| An all-reduce on a hypercube | One mechanism, but every reader crosses the site links, and receives the whole member set: 42 kB with 30% of 100,000 down |
| The plan's tree and backup parents | Two members can hold different plan parameters for one roster, so requests could form a cycle |
| Counts instead of member sets | Two relays of one block cannot be added, so a partial partition could hide a majority |
| **Requests go up a tree to one leader, whose query goes down a tree** | Only the leader needs the whole set, and a reader gets one short reply |

## The design

Both trees divide the range of member indexes into eight, recursively.

- **Down** (`BlockRead`). A block's first member is its relay. If it is silent for a round of 200 ms, or adds no member in eight, the asking member
  tries others too, at 0.4.0's rate. Answers are sets, so duplicates do no harm. Only the leader has a timer; relays forward its rounds.
- **Up** (`SharedRead`, `DelegateSearch`). A member combines its clients' requests into one query per round. Sequence numbers tie each request to a read
  that began after it. Queries are pipelined: if a member awaited the previous result, the wait would double with each level.
- **Records travel with the answers.** A member counts a reply once it has merged the record that it names, and then names its own.
  During a key rotation, a relay may lack the key of a revocation. It keeps such entries in a second object, which it names too.
- **A leader that reaches no majority** lets its clients lead in turn, because one of them may reach one. If all stalled readers led, a
  minority would flood itself.
- **After an outage of the whole network,** every reader has lost its delegate. A member without one therefore leads a round only after a random
  member has answered it. Without that rule, one of 2,000 readers talked to all 1,999 others.

## Results

Simulated, one run each: `treecast-sim reads --receivers N --sites 3 --site-rtt 12ms,70ms --loss 1%`. Times include the read of the neighbours,
which waits 2 s if one is down. Peers are the most addresses that one member sent to.

| Members | Further options | Median | Slowest | Peers |
| --- | --- | --- | --- | --- |
| 5,000 | One reader | | 0.5 s | 30 |
| 5,000 | `--readers 5000` | 0.9 s | 1.7 s | 42 |
| 5,000 | `--readers 5000 --down 2% --start-spread 3s` | 1.0 s | 3.6 s | 43 |
| 5,000 | `--readers 5000 --loss 20%` | 2.0 s | 5.7 s | 114 |
| 5,000 | `--readers 5000 --down-first 2499`, a bare majority | 5.2 s | 5.6 s | 175 |
| 5,000 | `--readers 5000 --outage 6s` | 7.0 s | 9.8 s | 170 |

Those runs searched for each relay again in every read. Remembering the relays gained, with `--readers 5000`:

| Options | Median | Slowest | Peers |
| --- | --- | --- | --- |
| `--down 30%` | 5.6 to 5.1 s | 11.6 to 11.3 s | 306 to 208 |
| `--down 45%` | 7.5 to 5.3 s | 10.5 to 9.6 s | 276 to 181 |
| `--down-every 8`, which is every planned relay and delegate | 11.0 to 6.4 s | 20.2 to 14.7 s | 485 to 286 |

With them, 100,000 members of which 2% are down all read at once in 2.7 s at the median and 5.3 s at most, with 65 peers.
They did not help the slowest reader much, probably because each delegate on its path starts its own search only when it is asked.

## What remains

A member that lacks the roster cannot relay. If most do, the read falls back to 8 members per second.
A holder of the cluster key can claim that it has read others, as it could already answer in their names.
