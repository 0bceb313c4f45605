# A damaged journal silently drops ejections, the operator's too

- **Status:** fixed
- **Found by:** the records tester, a model
- **Symptom:** After one flipped bit in `transfers/ID/notices`, the resumed push exited with 0 and reported no ejection.
- **Cause:** Any invalid record was taken for a torn tail.
- **Fix:** A resume fails, and names the file, if the first record is invalid or a valid one follows the damage. Each commit writes an empty record behind itself, so that damage to the last one shows too. That record is not synced, so a power loss can remove it. After a delivery, damage is ignored, because all members are readmitted.
- **Cost:** The operator must delete a damaged journal to resume.
- **Test:** `tests/process/test_ejection_notices.py::test_resume_refuses_a_damaged_journal`. The reproduction with real processes passed once.
