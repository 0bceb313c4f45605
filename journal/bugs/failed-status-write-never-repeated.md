# After one failed write, a receiver's stored status stays outdated

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** `receiver.status` lacked a complete transfer long after the fault had ended. `status` shows that file
  after a crash.
- **Cause:** The text counted as saved before it was written.
- **Fix:** A failed write is repeated with the next refresh. By reading, two more errors were taken for absence and no
  longer are: a failed `faccessat` before an eviction, and a damaged `contradicted` record. Those two have no test.
- **Cost:** None
- **Test:** `tests/process/test_repeated_maintenance.py::test_failed_write_of_the_stored_status_is_repeated`. It fails
  without the fix, and passed ten times with it.
