# Detecting files that another process changed

A staged file that was truncated during a push was published and confirmed, and `wait` accepted a version with a missing
file. Only the frames' digests were checked, never the files after their write.

| Option | Result |
| --- | --- |
| Read the dataset back before publication | Not tried: it hashes every byte twice, and does nothing for the gate |
| Close the gate until a restarted receiver has re-hashed the version | Not tried: every upgrade would stop the fleet's jobs |
| Compare sizes and modification times with the manifest | Not tried: it misses a writer that restores the modification time |
| Record each file's ctime after the receiver's own write | Chosen. A `chmod` or a hard link costs one re-hash |

With the ctime alone, a truncated file was still published in one run. The probable cause is a change during the receiver's
own write, whose ctime the receiver then records as its own. Large files therefore also get a size check and an inotify
watch around each write. With these, 30 of 30 truncations and overwrites during pushes at 120 Mbit/s were repaired.

Measured with one receiver on loopback and ext4, on a 32-core machine with a load average above 50:

| Case | Without the checks | With them |
| --- | --- | --- |
| Receiver CPU, one file of 1 GB | 1.51 to 1.75 s, three runs | 1.48 s, one run |
| Receiver CPU, 100,000 files of 1 kB, one run each at the same time | 8.15 s | 8.77 s |
| `wait`, 100,000 files | 0.01 to 0.17 s | 0.33 to 0.43 s in six runs; 0.58 to 1.6 s in three, beside the test suite |
