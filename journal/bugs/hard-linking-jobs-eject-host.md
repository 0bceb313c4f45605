# Jobs that keep hard-linking a file get their host ejected from the next push that shares that file

- **Status:** fixed
- **Found by:** a tester, a model
- **Symptom:** The member failed with `storage_error`, "another process changed" the file.
- **Cause:** The staged file is a hard link of the same inode, and each foreign link changes its ctime. The fourth
  change fails the transfer.
- **Fix:** When a changed hard link restarts the verification, the next pass replaces the changed links with copies, and
  tolerates changes during the copy, which it verifies afterwards. The third such pass copies every linked file if the
  disk has room.
- **Cost:** Those files take their space twice.
- **Test:** `tests/process/test_self_repair.py::test_jobs_that_hard_link_a_shared_file_do_not_fail_the_next_push`, ten
  times.
