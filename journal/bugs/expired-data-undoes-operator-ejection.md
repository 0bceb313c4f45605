# A stream readmits a member that `eject` has removed, if that member briefly finds no holder of its missing bytes

- **Status:** fixed
- **Found by:** the second history tester, a model
- **Symptom:** The reason `operator` changes to `data_expired` while the neighbours are paused. The member is then readmitted, and `stream` exits with 0.
- **Cause:** `EjectionPolicy::evaluate_faults` replaces every reason but `below_rate_floor` with `data_expired`, and `evaluate_readmissions` exempts only a member whose reason is still `operator`.
- **Fix:** The reason `operator` is never replaced.
- **Cost:** None
- **Test:** `tests/process/test_operator_requests.py::test_operator_ejection_outlasts_an_outage_of_the_neighbours`. It was an expected failure before the fix.
