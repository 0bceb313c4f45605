# Producing a dataset's log

## Pipeline

The sender hashes every byte twice: once per chunk, and once for the file's `sha256sum` value. Three threads share the
work. Measured with a throwaway consumer in place of the network, on an AMD EPYC with a load average of 24 to 50 on 32
cores:

| Source | Runs | Time | Rate | Peak RSS |
| --- | --- | --- | --- | --- |
| One file of 4 GB on tmpfs | 5 | 4.1-4.7 s | 6.8-7.8 Gbit/s | 57-63 MiB |
| The same, all of it reusable | 1 | 4.3 s | 7.4 Gbit/s | 63 MiB |
| 40 GB: ten hard links to that file | 1 | 40.9 s | 7.8 Gbit/s | 74 MiB |
| 100,000 cached files of 1 kB | 3 | 1.6-1.9 s, of which 0.4-0.5 s before the first frame | | 70-71 MiB |

The whole-file digest is the limit: its thread was 90% busy, against 68% for reading and chunking and 64% for chunk digests
and signatures. `openssl speed sha256` gave 9.3 Gbit/s under the same load. Going beyond that needs several files hashed
at once, which means reading far ahead of the log; that is not built.

## Resume

| Option | For | Against |
| --- | --- | --- |
| Trust the stored headers and continue after them | Starts at once | Needs a saved SHA-256 state, and misses a change that leaves no trace in the file's attributes |
| Produce the log again and compare (chosen) | One code path; decides by content; headers need no sync while sending | Reads the part already sent: about 1 s per GB at the rate above |

Headers are not synced before they are sent, because a slow sync would stall the push. After a power loss, a source that
changed without a new status change time could therefore yield a second frame at one offset. A receiver that mixes the
two cannot match the trailer's checksum, and the label is durably bound to one checksum before any trailer is sent.
