# A sparse file occupies its full size if the receiver restarts during its push

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** A file with 20 MiB of data had 300 MiB allocated. Its bytes were right.
- **Cause:** After the restart, the zeros are verified in the preallocated file. They are never written, and only a
  write makes holes.
- **Fix:** After a resume, each complete staged file without another hard link has its unwritten extents punched.
  `SEEK_HOLE` finds them, so no byte changes.
- **Cost:** One more open for each file of 256 KiB or more in a resumed push.
- **Test:** `tests/process/test_self_repair.py::test_sparse_file_stays_sparse_across_a_restart`, ten times, and the
  reproduction script.
