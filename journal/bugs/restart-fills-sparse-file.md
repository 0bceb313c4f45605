# A sparse file occupies its full size if the receiver restarts during its push

- **Status:** open
- **Found by:** the storage tester, a model
- **Symptom:** A file with 20 MiB of data had 300 MiB allocated. Its bytes were right.
- **Cause:** After the restart, the zeros are verified in the preallocated file. They are never written, and only a
  write makes holes.
- **Fix:** Not tried yet. Punch the zero chunks that are verified in place, unless the file is hard-linked or published.
- **Cost:** None
- **Test:** `tests/process/test_self_repair.py::test_sparse_file_stays_sparse_across_a_restart`, an expected failure.
