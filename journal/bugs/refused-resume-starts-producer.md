# A resume starts its producer before the members agree, and discards its output if they refuse

- **Status:** fixed
- **Found by:** the streams fixer, a model
- **Symptom:** A restored sender failed its resume check, and its COMMAND had run.
- **Cause:** The producer was started with the spool.
- **Fix:** A resumed stream starts its producer once the check has passed. A COMMAND that cannot be started still gives exit code 2.
- **Cost:** The producer starts one round trip later.
- **Test:** `tests/process/test_producer_stop.py::test_refused_resume_does_not_start_its_producer`. It fails without the fix, and passed ten times.
