# Every `--take-over` fails if the only holder of some frames has restarted with a damaged copy of the roster

- **Status:** fixed
- **Found by:** the fault finder, a model, in seeds 11014813 and 11016561
- **Symptom:** Each attempt ended with "could not fetch the last frames from n0; repeat it".
- **Cause:** The member reported its frames, but served them only within a session, which needs the roster. The new sender supplies the roster
  only after the import.
- **Fix:** A fenced member serves its frames without a session.
- **Cost:** None
- **Test:** `tests/process/test_take_over_without_stored_roster.py::test_take_over_imports_from_the_only_holder_whose_roster_is_damaged`, which
  fails without the fix.
