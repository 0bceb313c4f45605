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

## The cost of a byte

Frames now stay in the pooled 4 MiB buffer that they were read into, and the network takes them by reference. The latest 256 MiB are kept; a
child that lags further has its parts read and verified again, on the pool instead of one thread. A block with a few reusable chunks was copied
on the event loop, and is now shared unless over a quarter of it is skipped.

What remains was measured in a loop over a file on tmpfs, in CPU s/GB, on two vCPUs whose cores other programs shared:

| Variant | Read | Chunk | SHA-256 | Total |
| --- | --- | --- | --- | --- |
| Blocks of 4 MiB (kept) | 0.33, 0.31 | 0.26, 0.23 | 0.36, 0.35 | 0.95, 0.89 |
| Two bytes in each step of the gear hash | 0.33, 0.31 | 0.28, 0.25 | 0.36, 0.35 | 0.97, 0.91 |
| That, reading and chunking 256 KiB at a time | 0.33, 0.31 | 0.28, 0.24 | 0.37, 0.36 | 0.97, 0.91 |
| That, with all three steps on 512 KiB at a time | 0.33, 0.30 | 0.27, 0.23 | 0.44, 0.42 | 1.03, 0.95 |

Both guesses were wrong. The two-byte step halves the dependency chain, and its best single runs took 0.16 against 0.21, but a shared core is limited by
instructions, not by latency. Two or three interleaved lanes gained no more. Smaller steps gain nothing from the cache, and leave SHA-256 lanes idle.
Mapping the file would save the read, but a write to the source could then change bytes after they were hashed. Signing takes about 2% of this
time, so it stays on the one thread that orders the frames.

`micro_benchmark --benchmark_filter=source`, one new file of 4 GiB on tmpfs, alternately, on 12 vCPUs of a machine that also ran builds:

| | Gbit/s | CPU s/GB |
| --- | --- | --- |
| 0.4.0 | 7.7, 8.2, 9.2 | 2.30, 2.37, 2.21 |
| Until the last file digest | 3.9, 7.3, 8.2 | 2.86, 2.25, 2.21 |
| Without file digests, which is also the work that the verdict waits for | 19.9, 32.3, 50.7 | 1.44, 1.34, 1.20 |

With 12 threads a byte costs half as much again as in the loop above, probably because the vCPUs share cores; that was not isolated. The first
series showed 2.2 s/GB: the benchmark scanned its file within 50 ms of writing it, so the sender read it twice. It now waits.

With 256 times smaller frames and chunks, the log has the 1,000,000 headers of 1 TB. A first and an unchanged push of it peaked at 245 MB, and
the second took 112 s, probably on the thread that looks chunks up and orders the frames. That would bound an unchanged night near 80 Gbit/s. By the code, about
100 bytes for each frame remain in memory, against its header's 2,400.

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
| Produce the log again and compare (up to 0.4.0) | One code path; decides by content; headers need no sync while sending | No data until the sent part is read: 15 s at 80% of 40 GB |
| Restore all stored headers, and compare before the trailer | Needs nothing from the protocol | The promotion of a canary would read the source twice: to send it, and to compare it |
| Restore the headers below the offset that most members hold, and compare those bytes before the trailer (chosen) | The missing bytes go first, and each byte is read once for the log | The protocol must name that offset |

A restored header is signed again and compared, which finds a torn write and costs less than verifying it. At most two comparisons run while
content is still unread. A change that leaves no trace in the attributes is thus found later than before, but still before anybody can publish.

`python3 -m bench.source --case resume --size 8GB`, alternately, on 12 vCPUs of a loaded machine, in seconds:

| | First data | Verdict | Exit |
| --- | --- | --- | --- |
| 0.4.0 | 2.13, 2.15, 2.11 | 4.43, 4.56, 5.13 | 4.52, 4.71, 5.22 |
| Restored headers | 0.52, 1.30, 0.77 | 3.33, 4.19, 3.39 | **5.13, 5.96, 5.36** |

The exit is later, probably because a large file's digest cannot start before the comparison reaches its first byte.

The headers of 32 of 40 GB, imitated with 256 times smaller frames and chunks, took 1.7 to 2.0 s to restore on two busy vCPUs, and 2.4 to 2.9 s with
a base to look chunks up in. A fifth of that was cache misses in the chunk table. Prefetching a frame's slots gave 1.5 to 1.9 s and 2.1 to 2.5 s.
The time grows with the sent bytes. A push of 40 GB was not repeated.

Headers are not synced before they are sent, because a slow sync would stall the push. After a power loss, a source that
changed without a new status change time could therefore yield a second frame at one offset. A receiver that mixes the
two cannot match the trailer's checksum, and the label is durably bound to one checksum before any trailer is sent.
