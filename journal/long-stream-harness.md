# Checking a 40 GB stream on hosts that are short of CPU time

At 400 Mbit/s, two-core hosts with five receivers were [CPU-bound](lab-125.md#streams), and a `tail` and a hashing reader for each receiver took a third of their time.
The fleet tool therefore reads one receiver of each host, at another index on each. The others have `--stream-retention`, and count as right only if their own status shows every byte.

| Hash, from Python | CPU s/GB | |
| --- | --- | --- |
| BLAKE2b | 1.65, the hash alone | |
| SHA-256 with the SHA instructions | 0.64 alone; the whole reader took 1.2 | The former choice |
| CRC-32 | 0.34 alone | Only 32 bits |
| XXH3-128 through `ctypes` | The whole reader takes 0.52, over 40 GB on an overloaded machine | Chosen. The check is against faults, so it needs no cryptographic hash, and treecast does not use this one |

An ejected member's reader never reaches the end, and its bytes used to go unchecked. The producer and the readers now also record digests at powers of two and every 256 MiB.

A host takes at most 300 samples in a slot. One sample a second would have made 1,000 hosts' records about 90 MB.

The rehearsal in namespaces showed that `impair` is a mild fault: it limits the group's packets, and the members then fetch the rest by unicast. A congested link needs a limit on the real network too.
