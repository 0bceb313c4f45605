# Producing a dataset's log

## Pipeline

The sender hashes every byte twice: once per chunk, and once for the file's `sha256sum` value. At first, three threads shared the
work. Measured with a throwaway consumer in place of the network, on an AMD EPYC with a load average of 24 to 50 on 32
cores:

| Source | Runs | Time | Rate | Peak RSS |
| --- | --- | --- | --- | --- |
| One file of 4 GB on tmpfs | 5 | 4.1-4.7 s | 6.8-7.8 Gbit/s | 57-63 MiB |
| The same, all of it reusable | 1 | 4.3 s | 7.4 Gbit/s | 63 MiB |
| 40 GB: ten hard links to that file | 1 | 40.9 s | 7.8 Gbit/s | 74 MiB |
| 100,000 cached files of 1 kB | 3 | 1.6-1.9 s, of which 0.4-0.5 s before the first frame | | 70-71 MiB |

The whole-file digest was the limit: its thread was 90% busy, against 68% for reading and chunking and 64% for chunk digests
and signatures. `openssl speed sha256` gave 9.3 Gbit/s under the same load.

## Several cores

A night with few changes takes as long as the sender reads, and a 25 Gbit/s link outruns each of those three threads.

| Problem | Options | Choice |
| --- | --- | --- |
| A chunk starts where the previous one ends | Restart chunking at fixed offsets, which changes every stored checksum. Find all candidate boundaries in parallel, which doubles the gear hashing. Chunk each 4 MiB block from its first byte, and replace its first chunks afterwards | The last: the boundaries coincide again after a few chunks. They never do in a run of zeros, which is then hashed on one core |
| A file's SHA-256 is serial | Read later files ahead, which reads a cold disk twice. Let the digest fall behind the log, and read the file again from the page cache | The second. A digest that keeps up uses the blocks in memory |
| An unchanged file is hashed again | Trust size and time. Look up the digest of its chunk list | The lookup decides. Size and time only defer the hashing until then |
| The link idles the disk while it carries a changed file | Cache and count only the bytes that are sent | So the sender reads ahead without bound over skipped bytes. Not measured alone |

`micro_benchmark --benchmark_filter=source` produces the log of 4 GiB of cached files without a network. Three alternating
runs on an idle 32-core AMD EPYC; each row shows mainly one change:

| Source | Three threads (8d71129) | Blocks (81d4277) | CPU s/GB, before and after |
| --- | --- | --- | --- |
| One new file | 11.9-12.0 Gbit/s | 10.6-10.8 Gbit/s | 1.6, 2.1 |
| 16 new files | 11.8-12.1 Gbit/s | 41.8-44.7 Gbit/s | 1.6, 1.8 |
| One unchanged file | 11.7-12.0 Gbit/s | 55.2-58.4 Gbit/s | 1.6, 1.0 |

**One new file became 10% slower.** Nothing limits the log here, so the digest falls behind, and its thread also pays for
the second read. Back-pressure would avoid that, but would also keep the next file's digest from starting. It matters only
above 10 Gbit/s.

## Skipped bytes and flow control

An unchanged 2 GB dataset took 18.5 s to reach three receivers by relay, and 5.3 to 5.5 s by multicast with 1% loss. The first
guess was that the rate controller paced the headers too slowly. The cause was the receive window: it grew by the skips that had
arrived, but the sender skips only within it, so the log advanced by about one minimal window per feedback round. The window now
spans 128 times its RAM while skips arrive and half of that RAM is free. The same pushes then took 1.1 to 1.7 s and 1.2 to 1.4 s.
These are two runs each on a machine with a load average of 50, so only their order of magnitude counts.

## Resume

| Option | For | Against |
| --- | --- | --- |
| Trust the stored headers and continue after them | Starts at once | Needs a saved SHA-256 state, and misses a change that leaves no trace in the file's attributes |
| Produce the log again and compare (chosen) | One code path; decides by content; headers need no sync while sending | Reads the part already sent: about 1 s per GB at the rate above |

Headers are not synced before they are sent, because a slow sync would stall the push. After a power loss, a source that
changed without a new status change time could therefore yield a second frame at one offset. A receiver that mixes the
two cannot match the trailer's checksum, and the label is durably bound to one checksum before any trailer is sent.
