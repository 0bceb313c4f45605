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
| A logging thread | Would be a receiver's ninth thread; the limit is eight |
| Log on a storage worker | Moves the stall to clean-up and verification |
| `O_NONBLOCK` | Shared with the shell and the hooks, whose writes would fail |
| `poll`, then write at most `PIPE_BUF` bytes | Chosen. Waits at most 20 ms per second, then drops and counts lines |

A regular file always polls as writable, so a log file on a hung file system still blocks. So can another writer that fills
the pipe between the `poll` and the `write`.
