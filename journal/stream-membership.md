# Late joins and take-overs

In 0.1.0 a member that was down for longer than the spools last was ejected from a stream for good, and a lost sender
ended the stream for every reader. The options below were compared by reasoning; only the chosen ones were built.

## Where a late member joins

Each frame header is signed and carries its content offset and the checksum of all earlier frames. One header is therefore
enough to start a spool anywhere. It does not prove that skipping is necessary, and one neighbour's word must not cost
a member data. The member also needs the sender's signed release point, so it never skips what the sender still keeps.

Full spools delete their oldest segment every 2.7 s at 200 Mbit/s. A member that joined exactly there would often lose it
before it had found parents, and get a second gap. It asks for an entry 2 s of data later, and doubles that margin each
time that it expires again. The margin first came from the sender's rate, a 50 ms sample that is often zero, and replies
aged while a silent neighbour was awaited, so most joins in a fleet test took two attempts. It now comes from the
release point's advance, and replies are renewed.

| How the sender learns the first offset | Outcome |
| --- | --- |
| In each claim | Claims with different first offsets cannot merge. After a month of reimaging, hundreds would travel ten times a second |
| Only in the final claim | A stream may never end |
| In the registration | Chosen. No claim counts before its registration, and the steady state costs nothing. The sender keeps the highest, because an old registration can be replayed |

The first version reset the member's durable offset to 0 while it reopened its spool. The `stream-data-expired` scenario
reported that as a violation of P4.

## What a take-over fetches

| Option | Outcome |
| --- | --- |
| Only the end and its checksum | The new sender would have to release everything below the end. Members that are behind would depend on one holder, or join late |
| Rebuild the frames from the replayed input | Needs their boundaries, and thus their headers, anyway |
| Copy the unreleased frames | Chosen. The take-over then is an ordinary resume, and a wrong `--input-offset` is caught by comparing the overlap |

A majority is needed, but it is not what makes the result safe: readers see a frame when one member has it. The sender
therefore takes the highest end, waits for every member that answers, and announces where it continued, so that an absent
member can tell by itself that it is on another branch. Showing frames to readers only once a majority has confirmed them
would remove that case, but add a sync and a report cycle, over 200 ms, to every byte's latency.

Generations are wall-clock times, so a rebooted old sender would outrank its successor. Ordering announcements of one
transfer by take-over first is not transitive once a second transfer has the name. Adding 2^52 keeps one total order, and
limits a name to about 1,000 take-overs. Data packets carry no generation, and the old sender's next frame is validly
signed and chained, so a take-over also changes the packets' transfer tag.

The fault finder's producer replays other bytes after each take-over, so any reader that changes branch silently fails the seed.
Its first 3,500 seeds found two faults. With no frames left on any member, a take-over restarted the offsets at 0; it now
refuses. And a member with a damaged frame reported an end that could never be fetched, which blocked the majority for
ever; fenced members now finish re-verifying first, and say whether they are damaged. A later seed lost confirmed data: a
member whose abandoned frames were damaged kept their synced end, and recovery cut the new branch there. Such a tail is now dropped.

## Changing the key

A stream outlives a key rotation, and spools keep frames that the old key signed. Trusting the old key for the whole
stream would let its thief go on signing frames. The announcement instead names it with the offset below which it is valid.

## Naming a position

An offset alone cannot name a stream. Requiring `--transfer` always would break every consumer of 0.1.0, so the signed
identity says whether the name has had another stream. The sender's history is outside the stream's directory, because
removing that directory is the documented way to start anew.

## Live frames during a catch-up

Segments with holes would have touched recovery, the readers' damage detection, the deterministic segment boundaries and
the end that a take-over asks for. Live frames instead wait in unlinked files and are copied when the hole closes. That
writes them twice and loses them at a restart, in a state that lasts minutes at most.
