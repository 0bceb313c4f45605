# A returning member gets a permanent gap if the holders of its bytes are silent for 1.5 s

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** It skipped 25 MB that a paused neighbour held.
- **Cause:** `LateJoiner` gave up on silent neighbours after 1.5 s or 10 s.
- **Fix:** It awaits each silent, failed or repairing neighbour for 60 s. The timer spans searches, so repeated skips do
  not wait again.
- **Cost:** With one dead neighbour, a member that must skip does so 60 s later.
- **Test:** `tests/process/test_take_over_holders.py::test_returning_member_waits_for_a_paused_holder`: fails on 0.3.0,
  and passed ten times. The reproductions passed three times, with their variants, and their controls once.
