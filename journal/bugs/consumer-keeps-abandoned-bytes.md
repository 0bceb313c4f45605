# A consumer resumes across a take-over with abandoned bytes, after a wipe, restore or rotation

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** `tail` continued in the new branch, and exited with 0.
- **Cause:** The consumer's ID was checked only against the take-overs that the disk's first announcement listed.
- **Fix:** It is checked against all take-overs. A reader also waits while its receiver lacks the take-over that the ID
  names, and checks the last frame that it returned. A member reports a conflict for an abandoned frame of a retired
  key.
- **Cost:** A sound consumer is refused once after a take-over, until it passes the new ID, which the error names.
- **Test:** `tests/process/test_stream_branches.py::test_consumer_of_abandoned_bytes_cannot_resume`: fails on 0.3.0, and
  passed ten times. The reproductions and their controls passed once. The set-up of the one with a rotation needed a
  shorter `--eject-after`.
