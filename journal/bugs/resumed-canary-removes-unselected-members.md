# An interrupted push that is resumed with `--only` reports the other members as removed from the roster

- **Status:** fixed
- **Found by:** the second history tester, a model
- **Symptom:** The report lists them under both `removed` and `not_selected`, and their `status` says "the roster no longer lists this receiver".
- **Cause:** `Membership::record_roster_change` compares the journal's roster with the selection instead of the whole roster.
- **Fix:** The notice, which still stops the interrupted run at such a member, is marked as a deselection if the whole
  roster lists the member. Its `status` then has no ejection reason, and says that `--only` does not select it. A report
  lists under `removed` only names that the whole roster lacks.
- **Cost:** Notices have a new field.
- **Test:** `tests/process/test_operator_requests.py::test_push_that_resumes_with_only_removes_no_member`.
