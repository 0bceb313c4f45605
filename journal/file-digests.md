# Taking each file's SHA-256 off the critical path

## Problem

The trailer listed each file's SHA-256, and nobody publishes before the trailer. That hash is serial, so one large file was limited to about
11 Gbit/s, and one changed byte in a 25 GB file delayed the verdict by 8 s. Receivers never check these digests, and the checksum omits them.

## Options

| Option | For | Against |
| --- | --- | --- |
| Drop the digests | A third less CPU time at the sender | Reports are checked with `sha256sum` |
| Put them in the trailer if they happen to be ready | A sender without state could often report them | The log would depend on timing, and 2,000,000 files add 64 MB to it |
| Omit them from the trailer, and let only the report wait (chosen) | Gates and the verdict depend on parallel work only | A rollback without the sender's state reports `null` |

`--no-file-digests` is the first option, behind a switch.

## What followed from it

- **An earlier release's trailer must be reproduced,** because members may hold it. Its summary is durable before the trailer is sent, so a
  run that finds a summary takes the trailer from it. With a damaged summary it starts a new transfer, which reuses every chunk.
- **The second scan no longer covers the digest's read,** which may end later. A file that was read again now gets the scan's check for
  writers after its own last read. If that fails, it is hashed once more, and compared with the signed chunks. A mismatch after the trailer
  leaves the digest `null` and the send delivered, like any change after the last byte was read.
- **The wait can be long:** 10 minutes for a file of 1 TB. The verdict is therefore stored before it, and a signal ends it with the verdict's exit code.
- A wrong assumption: "the digester exists before anything completes, because its job is the first on the ordered executor". A dataset of
  empty files submits nothing else there, and its trailer could overtake that job. A property test crashed in one of four runs.

## Gain

`python3 -m bench.source --case large-file --size 3GB`, alternately, on 12 vCPUs of a machine with a load average near 100. The network
side was still that of 0.4.0, which limits these pushes to 7 Gbit/s, so the digest kept up and the verdicts do not differ.

| | Sender's CPU s/GB | Verdict (s) |
| --- | --- | --- |
| 0.4.0 | 3.60, 3.40, 3.59 | 3.75, 3.89, 4.12 |
| With digests | 3.35, 3.26, 3.38 | 4.59, 3.37, 3.70 |
| `--no-file-digests` | 2.69, 2.51, 2.69 | 4.76, 3.20, 3.71 |

[dataset-source.md](dataset-source.md#the-cost-of-a-byte) has the rate of the source alone.
