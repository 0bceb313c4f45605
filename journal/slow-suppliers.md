# Full uploads and slow suppliers

All figures are **simulated** with datagram connections, by relay, in seconds, unless they say otherwise. Most are one seed. Where all uploads are
full, seeds differ by 10% and more, so small differences mean nothing.

## The problem

When the pull engine became the default, 28 simulator tests and 23 process tests failed. Most had one of two causes.

1. Connections that compete for a full uplink share it unevenly, and a stripe that gets less than its share idles its heads for good.
2. A lane that fell behind blamed its supplier. It was usually wrong: the member's own link was shared unevenly, or every supplier was equally full. Each
   move overloaded another node, whose children moved too. One killed root cost 2.5 times T1, and a slow host took 3.6 copies.

| Case | Members | Old engine | Before | After |
| --- | --- | --- | --- | --- |
| Full links, 100 MB at 100 Mbit/s | 16 | 8.8 | 10.6 | 8.7 to 8.8 |
| Three sites, 40 Mbit/s, 1% loss | 12 | 23.3 | 27.3 | 24.1 to 24.7 |
| A root killed, 20 Mbit/s | 24 | 13.8 | 28.5 | 14.3 to 15.7 |
| A root with a tenth of the upload | 12 | 15.4 | 18.7 | 11.7 to **16.3** |
| A slow rack in a capped site: the others | 22 | 32.9 | Unfinished at 45 | 30 to 32 |
| A site link of 4 Mbit/s | 19 | 26.6 | 17.7 | 14.2 to 14.6 |

The last three rows were measured a few commits before the final one.

## The sender's uplink

`UplinkPacer` serves the roots in turn, just below the rate at which most of their connections stop draining. With the rate fixed by hand, the first case took:

| Pacing | Seconds |
| --- | --- |
| None | 10.6 |
| The sender at 92 or 94 Mbit/s of payload; the link carries about 95 | 8.8; 8.7 |
| The sender at 96 | 9.6 |
| Only the heads, at 92 | 10.3 |
| None, with a sender of 1 Gbit/s | 9.0 |

So the sender's unevenness is what costs, and pacing the heads is needless. A controller that follows the members' lag was designed and not built: one
record's forwarding takes as long as the queue that it would have to detect.

- The first estimate of the capacity came while the connections were still starting, 13% too low. It is now revised during the drain.
- Random loss also leaves bytes undelivered, and lowered the rate step by step from 35 to 33 Mbit/s. A fall of less than 10% is now ignored.
- Letting a blocked client make up for its lost turns gained nothing, nor did a margin of 4% or 5%.
- **Real processes over TCP do not show this gain:** `32x100mbit-loss1` takes 1.28 to 1.40 T1, against 1.44 before and 1.13 with 0.4.0. The cause is not
  known. The heads' uplinks also carry TCP's acknowledgments, so they may be slower than the sender's, which is the cliff in the third row.

## Whose fault a lag is

| Rule | Without it |
| --- | --- |
| A member of the same host is never too slow | Five members of a starved host each fetched their own copy |
| The supplier reports how far it has served a *witness*; if that is far, the lag is the member's own | A slow port's neighbours took 15.0 instead of 9.4 |
| A lane moves only if it is far too slow: under half of the others' progress, or the member has lost a third of its rate | Three sites took up to 26.2, with 41 moves instead of none |
| A node that serves more stripes than its share takes no further ones | The busiest head sent 1.9 copies instead of 1.3 to 1.45 |
| A stripe that clients wait for passes the member's own horizon, up to their requests | A head with a gap stalled its children: 20.4 instead of 14.9. Letting it run to the window's end cost the narrow link 16.1 instead of 13.9 |
| The size of a record follows the time for which the connection was full, even with nothing else to send | A lone record of 250 kB never counted as blocked, so each hop took 0.8 s |
| Blocks shrink with the rate caps | At 10 Mbit/s a cycle of blocks filled the horizon, so no lag could show |
| A slow importer resigns, and waits at its successor | Its children tried the link beside it: 4.9 copies with one stripe, instead of 1.2 |
| A slow node gets another trial only in its planned stripes | It returned as the importer of all stripes, where no comparison shows it, and `--min-rate` ejected its children in 2 of 8 seeds |
| A route names all its detours, and a member leaves the sender only for a certain one | With one rack of 60 reaching the sender, importers formed cycles and the push did not end. It now takes 13 to 16 |

Failed:

- **A horizon of 0.6 s** kept the lanes level, but no lag could then reach the threshold: a slow member held the others for 26.9 instead of 11.6.
- **Comparing stripes by their byte counts** instead of offsets detected lags earlier, and caused more wrong moves everywhere.
- **Penalizing a slow node in every late stripe at once** raised the copies across a site link from 1.3 to 1.7.

## Why the tests were marginal

Deleting the push engine changed the size of a few messages, and that alone failed two tests. Running all simulator tests under other seeds, and 60 random fleets,
showed that the cause was no noise: 24 healthy members with full links of 20 Mbit/s took 1.45 to 1.47 T1. The verdict followed the busiest head's upload, even without any
change of a parent. Each row adds to those above it. "Full links" is that fleet, and "three sites" the case of the first table, in T1.

| Change | Evidence for it | Its own gain |
| --- | --- | --- |
| A range stays at a parent that lacks it | Members asked any other holder instead. Holders are nearer to the sender, so that delayed the parent further | Full links: 1.45 to 1.47, then 1.22 to 1.27 |
| A member is held back only below two thirds of what it has sustained for a second, and of the sender's highest rate | A burst after a fault set the standard for a minute, and a healthy root resigned | 15 hard fleets, geometric mean for healthy members: 1.51, then 1.46 |
| A parent that was behind must come within 0.3 s | Children returned and left in turns | The same fleets, instead of the row above: 1.46 |
| A request is at most a third of the credit | A lane had up to twice its credit outstanding, and took that from the others | Three sites: 1.20 to 1.24, then 1.18 to 1.19. The hard fleets were **worse** in one run: 1.55 |
| One cursor cancels its requests before the other takes over their range | **A hang:** the late cancellation voided the new request, which then counted as outstanding until the supplier had nothing else to send. A member of a slow host stalled for 16 s | Seen once, in one of three seeds. Twelve other seeds show no difference |
| An overdue range moves to a nearer holder | The first missing byte waited for 17 s at a narrow upload, while the member's own host held it | That fleet's longest stall: 38 s, then 19 s |
| A witness must carry 1 Mbit/s, or twice the member's rate | Every client of a narrow upload had another as its witness | That fleet in six seeds: stalls of 7 to 42 s at first, and 5 to 8 s in the end |
| A parent that is level in its stripe is not behind | Overloaded roots lost their children, although they held the bytes | Partitioned sites within 1.5 T1: 1 or 2 seeds of 8, then 7 |
| A lag is blamed only while the other stripes wait at the horizon | Lags of 200 kB caused moves | 9 seeds of 10 |
| A parent that holds the needed byte is not behind, unless the lag is costly | Other changes of timing left 8 seeds of 10. A root fetches its own stripe only as far as its children ask | 10 seeds of 10. Without the condition, a narrow site held the others for 26 s instead of under 8 |

Failed:

- **Any backlogged client is no witness.** With full uploads there is then none, and the partitioned sites took up to 1.96.
- **Serving the lowest offset first** took 1.24 to 1.29 for three sites, and with an `UplinkPacer` at every head up to 1.44.
- **Smaller blocks** gained as much as the smaller requests, and would cost CPU time on fast links. Smaller records, and a larger first horizon, gained nothing.
- **More credit, a longer horizon or a higher delay target** all made full links slower, up to 1.99. I had expected buffers to help.
- **Never counting a member as held back** left one fleet stalled for 40 s.
- **Moving only if the plan has a free backup** took up to 3.8 times the bound.

## What this says about the design

The engine was meant to end the guessing about whose fault a delay is. It still guesses, with about 65 constants where the goal is 40. Some simulator tests
still pass by a few percent: under one other seed, `SpoolSmallerThanBuffer.LaggingMemberIsEjectedWhenTheSpoolsFill` stalls for 5.05 s against its limit of 5. Requests that go to whichever holder has room, without a parent
to leave, might remove most of these rules. That was not tried.
