# A round trip of a second or more stalls healthy members for over 10 s, and one of 2 s ejects them

- **Status:** open
- **Found by:** a model that measured release 0.1.0 on saturated CPUs; shown again by the rate fixer, a model
- **Symptom:** In the simulator, a site 1 s away made no progress for its first 16.6 s, and one 2 s away was ejected as `never_seen`. At 0.6 s, the longest stall was 8 s.
  Up to 2 s of extra delay at every host's input ejected 30 of 60 members, and failed the push.
- **Cause:** From reading the code, several limits are fixed. A round trip above 0.8 s makes any parent unfit, a parent keeps at most 0.8 s of data unacknowledged,
  reports allow for a round trip of 0.4 s, and a fetch of the roster ends after 1.5 s without a byte.
- **Fix:** Tried, and not adopted. Ranking a candidate that answers as late as the parent no higher, and giving a new report binding its whole round trip, cut the parent
  changes by up to two thirds. The stall at 1 s only fell to 15.3 s, the site at 2 s was still ejected, and a delay of up to 1 s by relay stalled for 65 to 79 s instead of 57.
  Raising the limits would slow the failover that must end within 10 s. The plan is to derive them from each path's lowest round trip.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_push_reaches_a_site_with_a_round_trip_of_two_seconds`
