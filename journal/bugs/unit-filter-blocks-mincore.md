# Under the packaged unit on ext4 with `data=journal`, a re-hash trusts pages that a job has mapped, and a push links no file

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** `rollback` exits with 0 for a copy that is corrupt on the disk while a job has mapped the file. Each push
  copies every unchanged file instead of linking it, even if no job runs, so each kept version takes its full size.
- **Cause:** `SystemCallFilter=@system-service` in `treecast.service` lacks `mincore`, so `detect_pinned_pages` throws for
  `EPERM`. `has_pinned_pages` in `hard_link_breaker.cpp` then returns false, and so does `can_verify_on_disk` in
  `tree_seeder.cpp`. Neither logs the error.
- **Fix:** The receiver's unit allows `mincore`. A search of the source found no other call outside `@system-service`.
- **Cost:** None
- **Test:** `tests/process/test_unit_system_call_filter.py`, under a real systemd. It passes without the filter.
