# A `current` that is a directory blocks every publication

- **Status:** fixed
- **Found by:** the recovery tester, a model
- **Symptom:** After `cp -rL` of the data directory, each push ejected the member.
- **Cause:** A link cannot be renamed over a directory.
- **Fix:** The publication first moves that directory to `trash`, unless a job has locked it.
- **Cost:** None
- **Test:** `tests/process/test_self_repair.py::test_directory_in_place_of_the_current_link_is_replaced`. It fails with
  0.3.0.
