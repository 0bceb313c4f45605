# A member with 35% loss can stay below `--min-rate` for twice `--rate-window` without an ejection

- **Status:** open
- **Found by:** the process tests, on a busy machine
- **Symptom:** In 4 of 32 runs, a member had confirmed 7.5 to 11.2 Mbit/s under a floor of 12 after 20 s, and was not ejected. Within 80 s, it was ejected or had reached the floor in 96 of 96.
- **Cause:** Not traced. The floor counts received bytes beyond a gap too, and needs a whole window, which hardly explains 7.5 Mbit/s. One sample without evidence of
  the member's own limit also restarts the window.
- **Fix:** None yet. Log the window's restarts in a failing run first. Giving the test 80 s was rejected in a model's review, as less strict.
- **Cost:** None
- **Test:** `tests/process/test_rate_floor_evasion.py::test_stream_ejects_a_lossy_member_unless_it_confirms_at_the_floor`, which fails only sometimes.
  `test_lossy_member_does_not_stay_below_the_floor` checks the 80 s.
