# One member with an old, small version disables the shrink guard if it answers first

- **Status:** fixed
- **Found by:** the tester of the decision fixes, a model
- **Symptom:** Two of three members have v2 of 101 MB, and the third has only v1 of 50 kB. The two are down for the first 2 s of a `send` of
  50 kB, which exits with 0 and replaces v2. The state directory had recorded v2.
- **Cause:** `KeptLogSurvey::is_final` holds as soon as any answer shows a version. That version then overrides the one in the state
  directory, and later answers are ignored.
- **Fix:** The survey stays open until the missing answers cannot raise the median, or the answers name the state
  directory's last delivery. Only then does its median replace the stored size. It times out no earlier than 1 s after
  the sender has read a majority. `--dry-run` waits in the same way.
- **Cost:** A push or dry run waits up to `--eject-after` if the absent members could change the median.
- **Test:** `tests/process/test_quorum_intersection.py::test_stale_member_that_answers_first_does_not_disable_the_shrink_guard`. It passes
  if the stale member stays down.
