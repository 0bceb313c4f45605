# An interrupted push that is resumed with `--only` reports the other members as removed from the roster

- **Status:** open
- **Found by:** the second history tester, a model
- **Symptom:** The report lists them under both `removed` and `not_selected`, and their `status` says "the roster no longer lists this receiver".
- **Cause:** `Membership::record_roster_change` compares the journal's roster with the selection instead of the whole roster.
- **Fix:** Not tried yet. Tell a deselection from a removal. Deselected members must still stop fetching the interrupted run.
- **Cost:** None
- **Test:** `tests/process/test_operator_requests.py::test_push_that_resumes_with_only_removes_no_member`. It passes without the interrupted run.
