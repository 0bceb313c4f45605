# After a stream take-over, `reports` is not oldest first

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** Every later run of that stream is listed after all pushes.
- **Cause:** Reports were sorted by generation, to which a take-over adds 2^52.
- **Fix:** The reports of each name stay in the order of their generations, and the names are merged by start time.
- **Cost:** None
- **Test:** `tests/process/test_stored_verdicts.py::test_reports_are_in_order_of_time_after_a_take_over`.
  The reproduction and its control were rerun, and pass.
