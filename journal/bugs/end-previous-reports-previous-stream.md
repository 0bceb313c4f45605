# With `--end-previous`, `--report` says "delivered" while the new stream runs

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** The file kept that result after the sender was killed.
- **Cause:** Both runs wrote the file.
- **Fix:** The run that ends the previous stream writes it only if it fails.
- **Cost:** None
- **Test:** `tests/process/test_stream_ends.py::test_report_file_never_describes_the_delivered_previous_stream`
