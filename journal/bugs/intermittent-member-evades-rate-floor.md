# `--min-rate` never ejects a member that crashes, pauses or loses its link every few seconds, so that member stops a stream or delays a push without bound

- **Status:** fixed
- **Found by:** the second history tester, a model
- **Symptom:** Under `--min-rate 4mbit`, a member in a crash loop ran at under 1 Mbit/s for the 45 s watched. The four healthy members of a stream stood still for over 10 s at a time behind the full `--buffer`.
- **Cause:** Only the member measures the floor. `RateFloorMonitor::update` restarts its window after a gap of 1 s, and so does a new process. Each report resets the sender's silence timer. `--min-rate` also turns off the sender's rule for members that fall a whole buffer behind.
- **Fix:** The sender's `OutageMonitor` measures the confirmed rate across a member's outages. It ejects after four outages that take 15% of the time, if an adjacent member of the same site has none and is ahead. That excludes a shared link. [Whole racks and single-member sites](crashing-rack-evades-rate-floor.md) were fixed later.
- **Cost:** With `--min-rate`, a host that is so overloaded that its reports keep pausing can be ejected.
- **Test:** `tests/process/test_rate_floor_evasion.py::test_push_ejects_an_intermittent_member_below_the_floor` and `tests/process/test_rate_floor_evasion.py::test_stream_ejects_a_crashing_member_that_blocks_its_buffer`. Both were expected failures before the fix. A flapping link was not run.
