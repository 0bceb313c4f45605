# On ZFS, or on ext4 with `data=journal` while a job maps a file, the re-hash after a restart or `rollback` can pass a corrupt disk

- **Status:** open
- **Found by:** the disk fixer, a model
- **Symptom:** A block of a mapped file was corrupted on ext4 with `data=journal`. The restarted receiver reported the
  version as complete, and a read after the job's end returned the corrupt byte.
- **Cause:** Such a file system serves direct reads from its cache, and Linux evicts no mapped page. `verify` and a push
  detect that on ext4, but only as root or as the receiver's user, and only since Linux 6.1.
- **Fix:** Tried: eviction with `posix_fadvise` and direct I/O both leave the mapped page in use. No unprivileged call
  reads the disk behind it or behind the cache of ZFS; reading the device needs root, and paging out another process
  needs `CAP_SYS_NICE`. The receiver could refuse such a version, which would close an intact gate for as long as any
  job maps it. What remains to try is to replace the file with a copy of its verified pages.
- **Cost:** None
- **Test:** `tests/process/test_unobserved_changes.py::test_mapped_pages_do_not_hide_a_corrupt_disk[restart]`, an
  expected failure. ZFS was not available.
