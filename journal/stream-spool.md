# The stream spool

## Group commit

Bytes are synced before they are sent, and each frame costs every receiver a signature check of about 0.13 ms.

The first design had no timer: commit whatever arrived during the previous sync. It was dropped before it was built. On a
tmpfs a sync is free, so a producer of 25,000 lines a second would cause thousands of frames a second. The spool now
commits at once after an idle period, and otherwise every 10 ms or 1 MiB.

Measured at the sender alone: 25 MB/s in 1,000-byte writes for 10 s, three runs, on a machine with all cores busy. The
latency runs from the write to the moment when the bytes are durable and may be sent.

| Spool on | Commits/s | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| tmpfs | 98 | 6.3 ms | 12.3-12.8 ms | 37-42 ms |
| Disk | 97-98 | 7.5-8.1 ms | 15-26 ms | 31-53 ms |

## A torn tail or damage

A sender may drop a torn last frame, which it never sent. It must not drop a damaged one that it did send, because it
would sign other bytes at that offset. The frames alone cannot tell the two apart. A synced checkpoint per commit could,
at twice the syncs. The spool overwrites a small file after each sync. At first nobody synced that file, which missed
damage to a frame just before a power loss. A sender now pays for the second sync; a receiver can fetch the frame again.

The same bound tells recovery which frames to write again. After a failed `fsync`, Linux keeps the pages readable but
clean, so verifying and syncing them again would prove nothing.

## What counts as read

One high-water mark for all readers would be simplest, but a look at the newest data with `--from-offset` would then
allow the whole unread backlog to be trimmed. Each segment has its own mark instead. That requires the same segment
boundaries when frames are written again after a crash, or a resumed reader would skip a boundary and leave a segment
unmarked for ever. So the limit on frames per segment is a hash of the offset, and not a counter.

## Re-verification after a restart

Claims wait for re-verification. A full 16 GB spool of 250 kB frames would take about 20 s (calculated: 11 s of SHA-256
and 8 s of signatures), and far longer with small frames. Verifying only unreleased data would be quickest, but after a
restart of the whole fleet nobody could serve a returning member. The compromise verifies the unreleased data and the
last eight released segments, which is up to 21 s of a 25 MB/s stream. At first, older segments were not served, so a
member could be told `data_expired` although its neighbours retained the bytes. Each is now verified when it is first
requested, which, unlike a background pass, costs nothing after a restart that nobody needs old data from.

## Chained frames

A stream's checksum at first covered only the transfer id and the size, on the assumption that one signed frame exists
for each offset. A sender restored from a backup broke it: with fixed-size records, two members held AB and one AC, and
all three were reported as delivered. A content checksum in the trailer alone would detect that only at the end, which a
stream may never reach. An implicit chain, signed but not stored, would make each signature check depend on all earlier
frames, trimmed ones included. Each frame therefore stores the checksum of its predecessors, for 32 bytes.

## Several readers

With read marks alone, the fastest reader decided what was trimmed: beside a fast reader, a blocked one got 2.6 of 40 MB
from a 16 MB spool.

| Option | Outcome |
| --- | --- |
| Keep deleted segments open | Not built. It exceeds `--stream-spool` |
| A lease that the reader renews as its consumer takes bytes, with a timeout of 5 s | Released in 0.1.0, so that a stopped process could not block the other readers. That was the wrong priority: a pause of 8 s lost the reader its data, although a host with a single paused reader loses nothing. It also needed a clock file, and reads of at most 64 KiB |
| A shared `flock` on the reader's segment | Chosen. The kernel releases it when the reader dies, and it works on a read-only mount. A stopped reader now fills the spool, which the sender reports as `spool_full` |

## Spools smaller than the buffer

A stream to 1,300 receivers with `--stream-spool 1GB` and `--buffer 2GB` stalled 792 healthy ones for over 10 s, at most
13.6 s. One dead or lagging member held the release point. The other spools filled at half the buffer, so the rules for
a full buffer never applied, and status named a healthy member's disk. The fault finder had only drawn spools of at least
twice the buffer. `SpoolSmallerThanBuffer` reproduces the missing ejection and the wrong cause with seven receivers.

| Option | Outcome |
| --- | --- |
| Trim unreleased data | Not built. The lagging member's neighbours could no longer repair it |
| Count the buffer as full once most members report a full spool | Not built. They have stalled by then, and the 4 s for which a member may lag would only begin |
| Shrink the sender's buffer to the smallest spool | Not built. One misconfigured host would limit the fleet, and a producer can fill the buffer before the first report |
| Aggregate a histogram of spool windows; transmit and eject by its lower quartile | Chosen. The producer keeps the whole `--buffer` |

The same run ejected four receivers as `spool_full` for 3 to 5 s. The first guess was unreleased data, and the code did
call a segment unread when it was also unreleased; it no longer does. One receiver's log contradicts the guess, however:
the stream advanced 166 MB while it was blocked, so its oldest segment was released. All four were blocked for 10 to 13 s
near offset 1.8 GB, which fits a reader that is a whole spool behind: below 54 Mbit/s, reading one segment takes longer
than the default `--rate-window`. The readers' offsets were not recorded.

## CPU at receivers

One-core virtual machines with five receivers and five readers each carried 69 of 200 Mbit/s. `perf` on such machines
led to four changes:

| Finding | Change |
| --- | --- |
| 16% to 26% of the core went to clearing new page-cache pages, which is slow on memory that a virtual machine has never touched | A receiver evicts all but the newest 32 MiB of synced data |
| At 80 Mbit/s, 12% of the core went to OpenSSL in the threads that check 100 signatures a second each | A commit waits up to 40 ms for 1/32 of the unconfirmed bytes |
| A frame had one chunk, so receiver and `tail` hashed it serially | Frames of 32 KiB or more have 16 or 32 equal chunks |
| `tail` loaded the transfer's records after every frame, and wrote through a stdio buffer | It loads them every 200 ms, and writes unbuffered |

Each change was then removed alone: two receivers at 200 Mbit/s for 15 s, all processes on two cores of a busy machine,
three alternating rounds. The figures are CPU seconds per GB, as median (range).

| Without | Sender | Receiver | `tail` |
| --- | --- | --- | --- |
| Nothing | 6.9 (6.6-7.9) | 4.0 (4.0-4.5) | 1.36 (1.29-1.46) |
| Eviction | 7.2 (7.2-8.7) | 4.1 (3.8-5.0) | 1.45 (1.24-1.56) |
| Longer commits | 7.1 (6.9-8.1) | 4.3 (4.3-4.8) | 1.42 (1.38-1.51) |
| Equal chunks | 7.6 (7.3-9.5) | 4.9 (4.5-5.9) | 1.87 (1.74-2.05) |
| The changes to `tail` | 7.1 (7.0-7.7) | 4.3 (4.2-4.6) | 1.91 (1.89-1.93) |

Eviction and longer commits are within the noise there, where memory has been touched and confirmations are quick. The
p50 latency was 10 to 14 ms in all 15 runs. On the one-core machines, longer commits lowered OpenSSL's share from 12% to
7%. With eviction, clearing pages fell from 26% to about 1% on a machine that kept up, and from 16% to 8% on one that
lagged; these are single profiles. With all four changes the machines carried 130 Mbit/s, and the slowest had no reserve.
The equal chunks were measured with AVX-512 only.

| Option | Outcome |
| --- | --- |
| Evict at the sender too | Reverted. A sender with a backlog reads its spool again, and that thread took 8% of its core |
| A fixed commit interval of 25 ms | Not built. It would add latency where confirmations are quick. The chosen rule adds up to 30 ms while a dead member holds the release point |
| Evict only released data | Not built. A dead member would make every receiver allocate a whole buffer of pages, just during a failover |

Eviction has a cost: a reader or child that is over 32 MiB behind reads from disk, and those pages stay cached. In a run
on 1,000 machines, `tail` took 1.2 s/GB at the median and up to 3.7 s/GB.

## Repairing a zeroed range

A header is found only through the one before it. In a zeroed range the receiver therefore fetched five bytes, then the
rest of the header, then the payload, and only then saw the next damaged header: 95 kB/s with 32 KiB frames.

| Option | Outcome |
| --- | --- |
| Discard a doubling range after each bad header | Not built. It also discards intact frames, which no neighbour may retain |
| Walk all headers when the spool opens | Not built. Every restart would pay for it |
| Scan the loaded bytes for the next header that names its own offset | Chosen. Exactly the damaged frames are requested, all at once |

`python3 -m bench.spool repair` zeroes 10 MiB and times `tail` to the end: 1.49, 1.58 and 1.73 s at add6029, against
three runs of 6872f7f that were stopped after about 10 s. The default catch-up rate alone needs 0.42 s.

With the frame store it takes 1.34, 1.43 and 1.45 s, alternating with 1.27, 1.30 and 1.51 s for 3522a35. A trace of one run shows
that 9 MB arrive at 205 Mbit/s, the catch-up rate. The rest does not grow with the damage: 0.55 s until four stripes have left
their planned parent, the sender, which had exited, and 0.3 s of slow start.

## `tail` into a pipe

A pipe holds 64 KiB by default, so a frame of 1 MiB woke the consumer 16 times, and neither side worked while the other did.
`tail` now enlarges the pipe to 1 MiB. `python3 -m bench.spool tail`, 1 GB into `wc -c` on an idle 32-core AMD EPYC,
alternately: 499, 555 and 597 MB/s at 6872f7f, and 1,495, 1,539 and 1,546 MB/s at add6029. A first trial on a busy
machine had shown no difference. In a profile with the large pipe, SHA-256 takes 45%, and the kernel's copies and page
allocations most of the rest. `vmsplice` would save one copy, but `tail` could not tell when a buffer is free again.
