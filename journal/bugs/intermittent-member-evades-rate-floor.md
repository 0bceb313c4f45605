# `--min-rate` never ejects a member that crashes, pauses or loses its link every few seconds, so that member stops a stream or delays a push without bound

- **Status:** open
- **Found by:** the second history tester, a model
- **Symptom:** Under `--min-rate 4mbit`, a member in a crash loop ran at under 1 Mbit/s for the 45 s watched. The four healthy members of a stream stood still for over 10 s at a time behind the full `--buffer`.
- **Cause:** Only the member measures the floor. `RateFloorMonitor::update` restarts its window after a gap of 1 s, and so does a new process. Each report resets the sender's silence timer. `--min-rate` also turns off the sender's rule for members that fall a whole buffer behind.
- **Fix:** Not tried yet. Keep that rule with a nonzero floor, and let the sender count a member's silence and restarts toward the floor.
- **Cost:** None
- **Test:** `tests/process/test_rate_floor_evasion.py::test_push_ejects_an_intermittent_member_below_the_floor` and `tests/process/test_rate_floor_evasion.py::test_stream_ejects_a_crashing_member_that_blocks_its_buffer`. The first passes with a steadily slow link instead of the fault, and the second without `--min-rate`.
