# On ext4 with `data=journal`, the re-hash after a restart or `rollback` passes a corrupt disk while a job maps the file

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** A block of a mapped file was corrupted. The restarted receiver reported the version as complete, and a read after the job's
  end returned the corrupt byte.
- **Cause:** Such a file system serves direct reads from its cache, and Linux evicts no mapped page.
- **Fix:** The re-hash first replaces such a file with a copy, which gets the published permissions before its rename. Failed attempts:
  eviction with `posix_fadvise` and direct I/O both leave the mapped page in use; reading the device needs root, and paging out another
  process needs `CAP_SYS_NICE`. ZFS, kernels before 6.1 and a disk without room for the copy are [limits](../limits.md).
- **Cost:** The re-hash opens each file once more. If it copies one, the gate is closed until it ends, and the old file takes space until
  the job ends.
- **Test:** `tests/process/test_unobserved_changes.py::test_mapped_pages_do_not_hide_a_corrupt_disk`, whose cases `restart` and `rollback`
  fail without the fix. ZFS was not available.
