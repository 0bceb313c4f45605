# On ext4 with `data=journal`, `verify` and a push pass a corrupt disk while a job maps the file

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** `verify` exited with 0, and a push published a hard link to the corrupt block.
- **Cause:** Direct reads come from the page cache there, and eviction skips mapped pages.
- **Fix:** `File::has_pinned_pages` finds the pages that survive eviction, with `mincore`. `verify` then fails without
  closing the gate, and a push copies the file from its verified bytes instead of linking it. [Other
  cases](restart-trusts-mapped-pages.md) remain.
- **Cost:** On such a file system, `verify` exits with 1 while a job maps a file. `verify` and a push that links open
  each file once more.
- **Test:** `tests/process/test_unobserved_changes.py::test_mapped_pages_do_not_hide_a_corrupt_disk`, for `verify` and
  `push`. It fails without the fix, and passed ten times with it.
