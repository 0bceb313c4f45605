# After an interrupted `rollback` that ejected a member, a `rollback --only` of other members fails for `--max-ejected`

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** The second command selects one healthy member and fails at once with "1 earlier ejection(s) exceed --max-ejected (0)",
  although its report lists no ejection. It depends on which members answer the survey first, and does not happen if the run is delivered within 50 ms.
- **Cause:** `SendRun::add_suppliers` adds unselected holders to the run's roster. `Membership` counts their ejections from the
  transfer's journal, while `--max-ejected` refers to the selection.
- **Fix:** The earlier ejections of suppliers do not count towards the selection's limit.
- **Cost:** None
- **Test:** `tests/process/test_rollback_suppliers.py::test_earlier_ejection_of_an_unselected_member_does_not_fail_a_partial_rollback`.
  It passes without the `eject`.
