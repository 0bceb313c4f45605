# A damaged version is not repaired while a job runs one of its programs

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model
- **Symptom:** The repair of another file fails with "Text file busy" for the intact program, and the gate stays closed. Release 0.3.0 repairs the version.
- **Cause:** `ContentTree::rewrite_file_sizes` opens each file that has one link and ends with a zero byte for writing. Most ELF files end that way.
- **Fix:** `rewrite_file_sizes` skips a file on `ETXTBSY`, which no repair can have written.
- **Cost:** None
- **Test:** `tests/process/test_blocked_repairs.py::test_version_is_repaired_while_a_job_runs_one_of_its_programs`. It failed in ten of ten runs before the fix.
