# `--min-rate` often keeps a member that loses 45% to 60% of its packets in both directions, so a stream runs at that member's rate

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** By relay, one of eight members lost 60% of its packets in each direction. Under `--min-rate 10mbit`, it ran below 2 Mbit/s and was still a member after 50 s.
  Once `--buffer` was full, all members ran at its rate instead of 16 Mbit/s, and stalled for up to 7.5 s. Release 0.3.0 does the same. At 45%, it shows in some runs. A push ejected the member after 13 s.
- **Cause:** Traced in the simulator. Once the full buffer has stopped the sender, the member lacks only a few gaps, which hold back its confirmed offset.
  It then neither lags nor is slow, so it does not count as [lossy](lossy-member-evades-rate-floor.md) either, and the floor's window restarts.
  With `--min-rate`, the sender does not eject a member for holding a full buffer.
- **Fix:** With the pull engine, the floor's window runs while [a neighbour holds the member's missing bytes](../group-rate.md#the-rate-floor), however few.
  An earlier attempt was not kept. In it, the sender ejected a member that held a full buffer, confirmed less than the floor, and was half a buffer behind a member of its rack.
  - The sender cannot tell loss from one long sync of a healthy disk, so the rule had to wait three times `--rate-window`, like the rule for blocked storage.
    That misses the promised window, and does not cover a member that is alone in its rack.
  - At 60% loss, 12 of 12 simulated runs ejected a member within 44 s, against 9 without the rule. Sixteen runs with a lossy or narrow rack link ejected nobody.
    The rule was not tested against slow restarts, and the gain did not justify a new way to eject a healthy member.
  - The member's own loss estimates are too unsteady to replace the lag: 4 to 7 of 8 stripes showed over 10% by relay, and often none with multicast.
- **Cost:** None
- **Test:** `tests/process/test_slow_stream_member.py::test_stream_ejects_a_member_that_loses_most_packets_in_both_directions` showed it in 7 of 10 runs, and now passes three of three.
