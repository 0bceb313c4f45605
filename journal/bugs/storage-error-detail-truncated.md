# The detail of a `storage_error` loses the file's name and the cause

- **Status:** fixed
- **Found by:** the inputs tester, a model
- **Symptom:** For a path of over about 45 bytes in the dataset, the detail ended inside the path.
- **Cause:** A report carries 160 bytes of a detail, and kept the first ones.
- **Fix:** `abbreviate_detail` removes the middle instead, for reports and for votes.
- **Cost:** None
- **Test:** `tests/process/test_ejection_notices.py::test_detail_of_a_storage_error_keeps_the_file_name_and_the_cause`. The reproduction with real processes passed once.
