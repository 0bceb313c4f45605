# A wiped, restored or new member counts toward a take-over's majority before it has caught up

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** The stream continued at 1000 of 12,000,000 confirmed bytes while their holder was paused.
- **Cause:** Any member with one frame counted, and a silent one was awaited for 3.6 s.
- **Fix:** A new spool has a marker file until it reaches the release point of a running sender. Such a member counts
  only if all members answer. A restore cannot be detected, so the fence awaits silent members for `--eject-after`, and
  names them.
- **Cost:** A take-over with one member down takes `--eject-after`, 60 s by default. One file and one reply field.
- **Test:** `tests/process/test_take_over_holders.py::test_wiped_or_restored_member_does_not_outvote_a_paused_holder`:
  fails on 0.3.0, and passed ten times. The reproductions passed three times, with their variants, and their controls
  once.
