# One verification path for received, stored and reused bytes

## Problem

A receiver gets bytes from three places: the network, its own disk after a restart, and older versions. None can be
trusted, and each can fail in part: one chunk of a frame, or one header. Separate code for reception, re-verification,
repair and reuse would need every mixture handled in each.

## Decision

Stored and reused bytes are loaded into the same RAM window as received bytes, shortly ahead of the verifier. Bytes that
fail are erased from the received set, and the protocol fetches them as it would a loss. A frame can therefore mix all
three sources, and one damaged chunk costs one chunk.

## Options

These were compared by reasoning, not built.

| Option | Why not |
| --- | --- |
| A checkpoint file with the durable offset | Everything is re-verified after a restart, so the offset would be only a hint, at the price of more syncs. The stored headers give the same hint. |
| One verifier after a restart | The window would stay at the re-verification point, and live data would be dropped until it caught up. A second verifier handles the frames after the stored ones. |
| A ring buffer in virtual memory | Frames would be contiguous, but every pass would fault its pages in again. With pooled 1 MiB blocks, only the one chunk in 32 that crosses a block is copied. |
| Reflinks or `copy_file_range` for reuse | Reused bytes must be read to be verified, so a kernel copy saves no read, and could copy other bytes than those verified. Reflinks also need equal alignment, which an insertion destroys. They would still save the write of unchanged files on XFS and Btrfs; see `storage-cpu.md`. |
| Renaming each file over the old one when a label is sent again | A crash midway leaves claimed bytes missing from staging. One `RENAME_EXCHANGE` has no intermediate state. |

## Mistakes

- A header's chunk count is read before its signature can be checked. If it is corrupt near the end of the log, the rest
  of the "header" never arrives. The check added for that, on the chunk sizes of a partial header, at first also read
  a partly arrived signature as chunk sizes, and discarded sound headers. Tests that count fetched bytes found it.
- Opening a file for writing was retried after any error, to handle read-only files. The test that injects an error at
  every operation showed that this hid I/O errors.

## Measurements

A driver fed a replica 1,424-byte packets from RAM as fast as the 160 MiB window allowed, with a thread per executor.
The dataset was one 2 GB file in chunks of 32,000 bytes. The 32-core virtual machine had a load average of 24 to 56,
so elapsed times are noisy.

| Case | Result |
| --- | --- |
| CPU per GB on ext4 | event loop 0.35 s, signatures and digests 0.6 s, writes 0.3 s |
| Restart with 2 GB stored, one run each | 1.6 s on tmpfs; 7.9 s from a cold ext4 disk, of which 7.6 s were CPU time of the reading thread |
| Reuse of all 2 GB on ext4, one run | 3.1 s, against 1.9 to 2.0 s to receive it |
| Peak memory with a full window | 210 MiB; 183 to 195 MiB once the cache gave way to the window |
| Memory left when idle | at most 4 MiB |
| A 1 kB dataset, from opening to publication, on ext4 | 18 to 25 ms |
