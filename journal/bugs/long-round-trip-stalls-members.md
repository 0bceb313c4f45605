# A round trip of a second or more delays healthy members' confirmations by over 10 s

- **Status:** open
- **Found by:** a model that measured release 0.1.0 on saturated CPUs; shown again by the rate fixer, a model
- **Symptom:** In the simulator, the sender saw no progress of a site 1 s away for 14 to 15 s, and of one 2 s away for 66 to 84 s. At 0.6 s, the longest stall is 6 s.
- **Cause:** The report tree's limits are fixed. The sender tells a member after 1 s that its reports are missing, and the member changes its parent before
  the first report can have arrived. A round trip above 0.8 s also makes any parent unfit.
- **Fix:** A site 2 s away used to be ejected as `never_seen`, because a fetch of the roster ended after 1.5 s without a byte. That timeout now doubles.
  For the stall, two changes were tried together and not adopted: limits that follow each peer's lowest round trip, and ignoring the sender's complaint for three round trips after
  a move. They left 11 to 12 s at 1 s, and 26 to 59 s at 2 s. A member whose parent is in its own site never measures the long path.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_site_with_a_round_trip_of_two_seconds_does_not_stall`
