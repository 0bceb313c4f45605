# The timeline of a run

## The problem

A report had each member's completion time, but not why it was late. With one site's link at 15 Mbit/s, a trial could not tell from the report why another
site was as slow. The status's `limit` is the sender's, at one moment, and since the pull engine a slow member or site no longer limits the sender at all.

The sender receives at most 500 packets a second, must not wait for anything after the last claim, and may run for months.

## How the accounts reach the sender

| Option | Why not |
| --- | --- |
| Ask every member after the verdict | The packets grow with the fleet, the report waits, and a dead member or a running stream has no figures |
| Each cause as a member set in the reports, integrated by the sender | Estimated, not built: the causes of 5,000 members are scattered, so the sets take about 5 kB, ten times a second |
| Sum the members' totals in the tree, like `relay_bytes_sent` | A member that changes its parent counts twice for a second, and one that restarts or dies takes its past with it. Over months, every member restarts |
| Report recent shares, and integrate them at the sender | Wrong by the delay of the tree at the start and at the end, which is most of a short push |
| **Sums since the start of each binding; a head passes on their growth** | Built |

With the last, a lost or repeated report changes nothing, and a failed head loses only what it had not passed on. The sums of a site take about 35 bytes, and
a report has six sites at most, in turn. Without faults, the simulated sums of 120 members were exact to the byte.

Single members need no query either. Each report keeps the five accounts that are furthest behind, or that finished at the latest tick of the sender.
The last member's account thus arrives in the same report as its claim. An ejected member stops reporting its account, or it would hide the others.

The sender adds each increment to the present one of at most 48 intervals, and merges them in pairs when they run out. It sorts the roster only for a status or a report,
as it did before.

## One cause for each moment

Every 100 ms, a member takes the first that applies:

1. It was paused, or has not heard of the sender for 5 s: `absent`.
2. Received bytes fill a quarter of its window, have waited 2 s to become durable, or are all there is: `cpu` or `disk`.
3. It holds what the sender had sent 2 s ago: the sender's limit, which the heartbeats carry.
4. Its network thread is runnable 90% of the time: `cpu`.
5. The most frequent cause among the lanes that hold up its prefix.

**Inheritance.** Eight members of a site import one stripe each, so their own view would blame the link for 8 of 1,667 members, and `upstream` for the rest.
A parent therefore states its lane's cause in its `StripeRoute`. It is by lane, since a member-wide cause would circulate among the importers and outlive the fault.

**Link or cap.** An importer names the site's cap while it mostly waits for grants, and the link otherwise.

**CPU or disk.** CPU time cannot tell: a starved receiver uses 1% of a core, like one that waits for its disk. `/proc/PID/task/TID/schedstat` adds the time in the run queue.
It is read at most every 400 ms, and for all threads only while storage is the limit.

**Why a member was last** is not its longest cause, which it mostly shares with everyone, but the one in which it exceeds the fleet's mean most.

## What failed

- *Storage has a backlog* counted as `disk`. Behind a link of 2 Mbit/s, members on tmpfs were given 5.6 and 7.4 s of it in 33 s: the group had delivered frames that waited for the
  lost manifest. A backlog now counts only while a storage job runs, which left 0.1 s.
- The run's cause was the longest of the fleet's mean. A push of 0.7 s that then waited 3.5 s for an absent member was "limited by startup". It is now the last member's.
- A site's mean divided all its time by its present size. After a `reload` had halved a site, it showed 8.3 s in a run of 4.9 s. A new roster now scales the sums.
- A lane with unused credit was taken for a capped one. That named the cap of a site with four real members, but for only 1% of the time in simulated sites of 16, for a reason that I did not find.
- With one scale for all sites' rates, the plot showed the slow site, which is the interesting one, as a line of 3 pixels.

## Limits

- The first 2 s of a fault go to the sender's limit, and the first 0.4 s of a starved CPU may go to any cause.
- `link` does not say whether the member's, its rack's or its supplier's link was full.
- A site's ingress counts payload, and one copy of the group's data only while some member receives it. A flooded link carries more.
- Accounts are not authenticated beyond the cluster key, and end at the verdict.
