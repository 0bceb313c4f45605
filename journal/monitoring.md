# The live page and the log

## A page for 5,000 members

The page polls the same JSON that `status` prints, and aggregates it in the browser. It draws one element per rack and
bounds every list, so 125 racks need fewer than 1,000 elements. Aggregation at the sender was the alternative, and was not
built: with 5,000 members the document has 726 kB, and headless Chromium took 21 ms to fetch it over loopback and 15 ms
to parse and render it (one run). The cost is that the rate chart starts when the page is opened.

Screenshots showed two faults that the tests passed: tiles of fixed width truncated all rack names to the same prefix, and
one long condition list made the automatic table layout wrap host names. Tiles now follow the longest name, and the lists
have fixed columns.

One member on a 2 Mbit/s link, in a push at 8 Mbit/s, left the progress line at "limited by --max-rate". That was true
of the sender and misleading about the finish, so the line now also names a member that is more than 5 s behind.

## A blocked stderr

The network thread logs, so a stopped pipe reader would get a healthy receiver ejected.

| Option | Outcome |
| --- | --- |
| A logging thread | Chosen, as a receiver's ninth thread. The caller waits at most 20 ms per second; blocked lines are dropped and counted |
| Log on a storage worker | Moves the stall to clean-up and verification |
| `O_NONBLOCK` | Shared with the shell and the hooks, whose writes would fail |
| `poll`, then write at most `PIPE_BUF` bytes | [Still blocks](bugs/blocked-stderr-ejects.md) in the two cases below |

A regular file always polls as writable, so a log file on a hung file system still blocks. So can another writer that fills
the pipe between the `poll` and the `write`.

## Showing the verdict

In a browser, the page never showed a verdict: the sender exits within a second of it, and the page polls once a second.

| Option | Result |
| --- | --- |
| A held request that the verdict answers | Not built. The server has one thread, and each open page would need another |
| Always wait before exiting | Rejected: it adds the wait to every timed push that has `--metrics` |
| Wait 2.5 s if a page polled in the last 5 s | Chosen. The page polls its own path, so scripts and Prometheus cause no wait |

A killed sender cannot report, and a page opened later has no server. `monitor` covers both by reading the state directory.
Its first test showed a paused sender as `interrupted`, as `status` always had; a socket that still accepts connections now means `unresponsive`.

The monitor compares each inventory with the verdicts from before it. Otherwise the whole fleet would look outdated from each
verdict until the next inventory.

## The remaining time

The page and the progress line divided the growth of `sent_offset` by time. That offset jumps over reused and resumed ranges, so
a 4 Mbit/s push showed 48 or 217 Mbit/s. `status` divided all remaining bytes by the pacing rate, and ignored reuse.

The sender knows which bytes of its read-ahead it will skip. It divides the others by the measured rate, and extrapolates the unread
rest from the last 15 s plus that read-ahead. The estimate is still wrong when all changes lie beyond the read-ahead.

## A thousand receivers in the browser test

On 4 cores, 1,000 receivers starved the browser and the test timed out, with 8 stripes and with 1. With 2 stripes on an idle 32-core
machine it passed in 20, 22 and 23 s. `make test` therefore runs it alone, and skips it below 16 cores.

## Which version is the latest

The monitor expected the last version that its own state directory had delivered, and accepted that of any later run. When 18 of 20
members published a version and the push then failed, it showed "20 of 20 up to date", as it did for a canary. A rollback from another
state directory made every member outdated, and a take-over left `TreecastSendFailed` firing for good.

| Option | Result |
| --- | --- |
| Replay the stored reports, with the members that each selected | Not built: it cannot see another sender |
| Expect the most common version | Wrong whenever a minority holds the newer one |
| Members report the generation of their latest transfer and of their fleet-wide version; the highest wins | Chosen. The sender's reports matter only if every holder is unreachable |

Members outside a canary have a state of their own. Counting them as outdated would raise an alert for every canary that lasts 15 minutes.
