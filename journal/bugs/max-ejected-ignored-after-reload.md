# After a reload or resume, a push is delivered with more ejections than `--max-ejected`

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** With 4 of 6 members ejected under a limit of 50%, `send` exited with 3.
- **Cause:** The limit was checked only when an ejection was added.
- **Fix:** A push fails, resumably, as soon as its ejections exceed the limit. A stream continues, because it has released the data that those members lack; it ejects nobody else.
- **Cost:** Such a push needs a higher limit, or a roster without the ejected members.
- **Test:** `tests/process/test_ejection_notices.py::test_resume_fails_if_earlier_ejections_exceed_the_limit`. The reproduction with real processes passed three times.
