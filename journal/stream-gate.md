# The job gate for a stream

A member that had skipped 35 MB of a stream still started jobs. The gate must answer three questions without ever erring towards "open".

## Which bytes were lost?

| Option | Result |
| --- | --- |
| Derive gaps from the segment files and `first_offset` | Cannot tell read from unread trimmed segments. After a skip over a damaged frame, the old segment even overlaps the new one |
| An exact set of ranges | Unbounded under `--stream-retention` with an occasional reader, and the gate needs only the first offset |
| **One range, from the first to the last lost byte, in the checkpoint** | Atomic with the trim or skip that causes it. A checkpoint without the field, rebuilt or from 0.4.0, counts everything trimmed as lost |

A replaced spool is deleted 11 minutes after the next base begins, at 200 Mbit/s, while jobs for yesterday's version are still queued. Its result therefore moves to the history.

## Which bytes are released?

The checkpoint's release point was the first guess. It is written only with a new segment, so an idle stream would never open. It is also
`min(sender's release point, durable end)`, which is wrong on a member that holds a restored sender's lost branch. The sender now states the run id of the frame at its
release point, and the verdict states the trailer's. A member counts the statement only if its last durable frame has that run id: both logs are then
prefixes of one run's. A skip to a frame of another run moves the gap's start down to the last released offset, for the same reason.

The cost: a member that is catching up through an earlier run's frames opens only once it reaches the latest run. One that misses both the last release
and the verdict before the next stream replaces it never opens for the old stream's last bytes.

## Is `latest` recent?

| Option | Result |
| --- | --- |
| Wait until the sender's tick increases | Queued heartbeats of a paused member, or of its parent, increase it with old values |
| Bound the age with echoed timestamps | Trusts every head's clock to run during a VM pause, and the 32-bit timestamps wrap after 71 minutes |
| Each job queries the sender | 5,000 queries at once |
| **Echo the child's clock, ordered only by the parent's own** (`QueryEcho`) | No message is added, and the cost is independent of the number of jobs. About 25 bytes in each heartbeat and 8 in each request |

A recent statement of a *deposed* sender is as wrong as an old one: with a member that missed the fence, it opened the gate at the old offset. A lease on
recent reports fails for a paused sender, which reads queued reports as new. `LeadershipCheck` instead counts claims under a new epoch, which they already carry.

## Time

Whole `treecast wait` commands on an open gate, over loopback, on a machine with a load of about 100 on 32 cores. Medians of 20 runs, or 8 for `latest`, with the slowest in brackets.

| Spool | The dataset alone | `--through OFFSET` | `--through latest` |
| --- | --- | --- | --- |
| 1 kB, 1 segment, 1 member | 14 ms (23) | 19 ms (27) | 0.42 s (0.43) |
| 4 GB, 61 segments, 1 member | 17 ms (28) | 19 ms (24) | 0.63 s (0.64) |
| 1 kB, the last of 40 members | | | 1.05 s (1.24) |
| The same after 15 s without input, when members report every 400 ms; on two busy cores | | | 3.2 s (4.3) |

The gate reads three records and one `stat` for each segment. `latest` waits for requests, reports and heartbeats, each up to 100 ms a level, and polls every 200 ms.

## Beyond `--max-ejected`

The failure is decided when it was before, and only its time moves. Forgiving members that return was rejected: tests and users set `--max-ejected 0` to learn of any
member that was too slow or silent. The push ejects nobody meanwhile, so the same command resumes it for the whole roster.
