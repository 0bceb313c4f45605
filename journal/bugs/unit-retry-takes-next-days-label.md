# A start of the packaged unit between 00:00 and 02:00 binds today's label to yesterday's data

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** The push at 02:00 exited with 2, and jobs ran on the old bytes.
- **Cause:** Each start used the present date.
- **Fix:** The label is the date of the latest scheduled start. The unit compares wall-clock times, because subtracting two hours is wrong
  on the night of a clock change.
- **Cost:** A timer with another time needs `PUSH_TIME`.
- **Test:** `tests/process/test_packaging.py::test_nightly_unit_labels_even_its_first_push_with_the_date`
