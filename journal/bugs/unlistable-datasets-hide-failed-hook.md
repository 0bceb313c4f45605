# A failed hook disappears from `status` while the receiver cannot list its datasets

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** `failed_hooks` was empty, although no hook had succeeded.
- **Cause:** A failed scan returned the failures that it had collected so far.
- **Fix:** A scan reports the failures of all known datasets, unless a listing shows that the dataset is gone.
- **Cost:** None
- **Test:**
  `tests/process/test_repeated_maintenance.py::test_failed_hook_stays_in_the_status_while_the_datasets_cannot_be_listed`.
  It fails without the fix, and passed ten times with it.
