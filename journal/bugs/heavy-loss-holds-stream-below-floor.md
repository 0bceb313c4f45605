# `--min-rate` often keeps a member that loses 45% to 60% of its packets in both directions, so a stream runs at that member's rate

- **Status:** open
- **Found by:** the tree tester, a model
- **Symptom:** By relay, one of eight members lost 60% of its packets in each direction. Under `--min-rate 10mbit`, it ran below 2 Mbit/s and was still a member after 50 s.
  Once `--buffer` was full, all members ran at its rate instead of 16 Mbit/s, and stalled for up to 7.5 s. Release 0.3.0 does the same. At 45%, it shows in some runs. A push ejected the member after 13 s.
- **Cause:** Not diagnosed. From reading the code, one sample in which the member is neither slow nor [lossy](lossy-member-evades-rate-floor.md) restarts the floor's window.
  With `--min-rate`, the sender does not eject a member for holding a full buffer.
- **Fix:** Not tried yet. The plan is to let the sender eject a member that holds a full buffer, confirms less than the floor for `--rate-window`, and trails a member of its rack.
- **Cost:** None
- **Test:** `tests/process/test_slow_stream_member.py::test_stream_ejects_a_member_that_loses_most_packets_in_both_directions` showed it in 7 of 10 runs, so it is not strict.
  It passes with a narrow link instead of the loss.
