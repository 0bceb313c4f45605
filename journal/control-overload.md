# Control traffic under overload

With 300 real processes behind one fan-out daemon that also carries unicast, the first protocol collapsed: the sender lost
all feedback and failed after 60 s. The simulator did not show it, because it has no limit on packets per second. The daemon
routes 50,000 to 85,000 datagrams per second. All runs here are single, on 32 cores with a load average of 40 to 100.

## 100 MB to 300 receivers, 1% loss

| Change | Result |
| --- | --- |
| None | Failed at 13% |
| Quiet stripes renew every 300 ms; timeouts follow late replies; probes start with 5 candidates; wake-ups coalesced | 60 s, sender sent 1.30 x the data, 11,959 parent changes |
| Group batches of 20 ms in place of 3 ms | 19 s, 1.014 x, 758 parent changes |

Batches of a fixed 3 ms wake each receiver 333 times a second at any rate, so slowing down relieved nothing. Relay needs the
small batches, though: with 20 ms, 32 simulated receivers at 100 Mbit/s and 1% loss took 1.20 T1 in place of 1.13.

## 300 receivers behind one 20 Mbit/s link

| Change, cumulative | Result |
| --- | --- |
| None | Failed at 17%: no feedback |
| Unanswered probes back off per peer | Feedback stays, but no progress; members ejected |
| The daemon delivers a shaped batch whole | Queueing at the start falls from 2 s to 0.3 s; no progress |
| The daemon reads 1,024 datagrams per turn | It routes 83,000 per second in place of 49,000; no progress |
| Request spacing follows the data rate | No progress |
| Searches for a faster parent are budgeted; loss is repaired before the rate rises; start at 25 Mbit/s | Delivered, nobody ejected, 1.12 x the data offered to the link |

Four guesses were made before the messages were counted. The counters then showed 350 packets per second per node, of which
requests were 45: the rest were mostly probes that were answered promptly, from children whose parents all called themselves
slow. The three changes of the last row were not measured separately.

## Who is slow

A receiver first called itself slow whenever its worst path was. A child of an overloaded parent then drove its own children
to other parents, which overloaded those. With one slow root among 32 simulated relaying receivers, that gave 606 parent changes
and 3.5 T1 for the healthy members. A receiver's own link delays all of its parents' packets and a parent's link only one
path's; telling these apart gave 9 changes and 1.47 T1.

The rest is imbalance: an adopter can take three orphans, 11 children in place of 8. Chains of orphans in place of binary
trees gave 1.56 T1 against 1.63 at that commit, at twice the depth, and were dropped. parent-load.md continues this.

On a saturated machine (load average 115), 93 relaying receivers still made 3,064 moves away from parents that only noise had
made slow. The rate fell to 1.2 Mbit/s, at which one frame takes 7 s, and a survivor stalled for 10.3 s. A moderate deficit
must now last 1.5 s longer, each move delays the next, and congestion signals stop at 2 Mbit/s on a path that has carried 5.

## The first report in a large roster

Members whose parents do not answer probe the sender with a probability of 128 in the member count, doubled after each failed search.
With 8 of 50,000 running, the first one therefore bound after about 8 s, and `--eject-after 5s` failed with "no feedback". A member now
always probes if, as far as it knows, the sender has admitted nobody. The cost shows at the start of a simulated fleet of 30,000
on 50 Mbit/s links:

| Who always probes | The sender's peak (packets/s) | 8 of 50,000, real processes |
| --- | --- | --- |
| Nobody | 88 | Fails |
| Such a member, in every stripe | 377 | 8.5 s |
| Only in stripe 0 | 158 to 231 | 8.7 s |
| Only there, and after one failed search. Kept | 138 to 189 | 9.3 s |
