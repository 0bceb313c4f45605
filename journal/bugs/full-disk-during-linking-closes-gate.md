# If a push fills the disk while it links files, the intact current version closes until space is freed

- **Status:** fixed
- **Found by:** the gate tester, a model
- **Symptom:** A push of unchanged files failed with "cannot write .../links: No space left on device". After that,
  `wait` refused the intact current version for a user who cannot read every file. Other users' `wait` hashed the whole
  version, each after 60 s or its `--timeout`. Release 0.3.0 keeps the gate open.
- **Cause:** `LinkJournal::change_links` stores its announcement, links the files, and then cannot append the exact
  times. The announcement stays without its lock, as after a crash, so the version needs a re-hash. The receiver cannot
  save the new snapshot on the full disk. No space is reserved for the final record.
- **Fix:** An announcement is followed by zeros, which the record of the exact times overwrites.
- **Cost:** None
- **Test:**
  `tests/process/test_link_journal_faults.py::test_push_that_fills_the_disk_while_linking_leaves_the_gate_open`, which
  was an expected failure before the fix.
