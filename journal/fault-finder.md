# What the fault finder found

At first, 57 of the first 5,000 seeds failed. Any change to the protocol moves the rare failures to other seeds, so the
table names causes and not seeds.

| Symptom | Cause | Fix |
| --- | --- | --- |
| False publication | A retry saw that a directory existed, and skipped the sync that had failed | Sync the parent of an existing directory that is still empty. Removing the directory after an error would miss a kill |
| False publication | One sink wrote frames, the next failed to sync them, and a third re-verified them from the page cache | A mark file has stored frames written again. Dropping them instead would lose claimed data |
| Stale claims | Reports circulated between a member and a descendant that it used as a parent | Forward children's reports only towards the sender, and never what they say of oneself |
| A stream's release point fell | It was announced before it was durable | Announce the durable one, and store it every 200 ms instead of every second |
| Spool full for ever | A reader resumed above segments that the receiver had fetched again | `--mark-skipped-read`. As the default, a look at the newest data would discard the backlog |
| No verdict | Each 500 ms gap in feedback reset all ejection timers, and a root with 5% loss had such gaps | The timers run backwards during a gap |
| Healthy member ejected | Without the roster it knew no backup for its dead supplier | The sender offers directly to absent members, at most 20 times a second |
| Healthy member ejected | Later members had taken the sender's two spare bindings, and it could bind only to earlier ones | After its parent's failure, a member accepts any neighbour with a path to the sender |
| Healthy member ejected | One late reply raised the failover timeout to 4.7 s, above a stream's 4 s | Bound the round trip's share of it in stripe 0 |
| Healthy member ejected | A parent behind a full queue answered some requests but lost every report | The direct offer says so, and the parent then counts as detached |
| No catch-up | The last intact copy discarded a range after a transient read error | After the verdict, a replica that stalls for 60 s is re-verified, with exponential backoff |
| No verdict | A stream member reopened its spool during read errors and discarded released bytes, and `--max-ejected` was 0 | The same rule applies before the verdict to a member that lacks released bytes |
| No verdict | A reader waited at the end of a segment that recovery deleted and fetched again. It never marked the new file as read, so the spool filled | The mark depends on the segment's name, not its inode |
| Healthy member below the floor | A 3 s window ended just before a stalled path was replaced | A window with a stall lasts at least 7 s |

The missing verdict needed a new kind of fault. While every fault ended within 15 s, a member that was never ejected
simply came back. Reading the code found a similar case: a member that could send but not receive reported for ever.

## Fixes that caused failures

- Once a member stopped reporting to a silent parent, its rate monitor got no samples, and took the gap for a window
  without progress.
- Accepting any attached neighbour for any problem made a member with expired data alternate between parents. Each move
  reset the count of searches that leads to `data_expired`.

## A wrong check

An ejection was judged when it became durable. A sender that was paused for 8 s after a justified decision then seemed to
eject a healthy member. It is now judged at the decision.

## Speed

libcrypto took 56% of the samples, because every receiver verifies the same signatures. Caching the results within the
simulator cut 100 seeds from 3.7 s to 1.8 s of CPU time (one run each).
