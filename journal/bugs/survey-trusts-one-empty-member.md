# One empty member that answers first disables the shrink check, and makes `rollback` refuse

- **Status:** fixed
- **Found by:** the pushes tester, a model
- **Symptom:** 1 kB replaced 126 MB on all members.
- **Cause:** The survey ended 250 ms after any reply.
- **Fix:** It continues until it finds a version, for up to `--eject-after`. Unless most of the sample has no version, a push does not commit
  meanwhile, and a `rollback` without state waits. `--dry-run` still uses the first result.
- **Cost:** Those commands wait longer while most members are silent.
- **Test:** `tests/process/test_majority_read.py::test_survey_waits_for_holders_that_answer_after_an_empty_member`. The test fails on 0.3.0 and passes
  now. The reproduction was rerun once, and passed.
