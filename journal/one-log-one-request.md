# One log, and one request for repair, relay and catch-up

The starting design has chunk digests, a manifest and a roster beside the data, NACKs with retry timers, relay leases, and
relays that forward ciphertext unchanged. These choices were made by reasoning before the code existed; the alternatives
were not built. The figures at the end are from the version that was.

## One log or two

A second log for metadata keeps content offsets equal to wire offsets, but needs two windows, two claims and two trim
points for streams. With one log of signed frames the protocol moves ranges and knows nothing else, and one short line of a
stream is one packet, signature included. The cost is a translation between log and content offsets, in storage only.

## In-order storage

A restarted receiver could store live data out of order while it fills the gap. Its own link is the limit either way, so
that saves no time, and it needs a durable range map. Receivers therefore store a prefix; one that is further behind than its
RAM window leaves the group and catches up through the trees.

This failed at first when everybody was behind. After all 32 simulated receivers restarted (1 Gbit/s, 1% loss), all left the
group, and the sender kept sending to nobody while it also fed the roots: 1.72 T1. Members that are far behind now report a
very low rate, which the sender ignores from a minority and follows from a majority, and the roots' windows bound the
sender. Together these gave 1.16 T1, of which 0.05 is the outage.

## Requests state what is missing

| Option | Why not |
| --- | --- |
| NACK and a hold-off timer at the parent | In a relay tree every descendant requests each upstream loss, and the requests race with the repair. A timer either duplicates or delays |
| Sequence numbers per link, NACKed once | Exact, but catch-up and relay need a second, reliable request channel |
| The full missing set, with the latest timestamp received (chosen) | Idempotent. The parent subtracts what it sent after that timestamp. Relay is a request for future bytes |

Duplicates were below 0.05% of the received bytes in every simulated case from 0% to 5% loss, on both data paths. With the
fan-out forest, which reorders, they were 0.2% on 260 machines.

## Sealing per hop

The timestamp belongs to one binding, so a head must seal again for each child. A head's total output is one data rate, so
this costs about 0.16 s per GB at the measured 6.15 GiB/s. It also gives each path its own packet size and one-way delay, and
leaves a single send path for relayed, cached and stored bytes.

## A rescan that dominated the profile

A head first kept requested ranges that it lacked in its pending set, and scanned them at every poll. After a burst of shared
loss, `RangeSet::find_range_after` took 38% of the simulator's time. Deferring those ranges until they arrive brought it to
13% in a relay run.
