# With whole-second times, a write in the second of the scan is published torn

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** The copy had a state that the source never had.
- **Cause:** Equal times were trusted although the next write could get the same time.
- **Fix:** A file is read again if it changed within 3 s of the scan, or 50 ms if its time has a fraction.
- **Cost:** Such files are read twice.
- **Test:** `tests/process/test_source_writers.py::test_write_in_the_second_of_the_scan_fails_the_send`, which fails on 0.3.0. The
  tester's reproduction passed three times, and its control once.
