# With `--stripes 1`, a group and a full `--buffer`, `--min-rate` keeps a slow member, so a stream runs at that member's rate

- **Status:** fixed
- **Found by:** a tester, a model
- **Symptom:** A stream of 8 Mbit/s by fan-out had `--min-rate 4mbit --buffer 8MB`, and one member's own link had 1.6 Mbit/s. It was not ejected within 42 s in 4 of 8 runs. Release 0.3.0 ejects it after 13 s.
- **Cause:** The member continued at the front and back-filled. A full buffer holds the front to that member's rate, so its live cursor showed neither a backlog nor a neighbour that is far ahead,
  and the rate window started again. [Waiting for a search's evidence](single-stripe-ejects-behind-shared-link.md) had moved the end of the first window past that point.
- **Fix:** A member whose own limit is proven stays slow while it back-fills below the floor on a congested path, and the back-fill's searches renew the proof (`Fetcher::detect_slow_backfill`).
  This requires a group, and that a live parent in its rack had a congested path. Without these conditions, more members behind a shared link were ejected: in 3 of 8 simulated runs by relay, against 1.
- **Cost:** The ejection comes after 15 or 16 s. The rule does not apply to a member that has had no parent in its rack.
- **Test:** `tests/process/test_simulated_single_stripe_stream.py::test_stream_ejects_a_slow_member_that_backfills`. With real processes, 8 of 8 runs ejected the member within 16 s.
  In 160 simulated streams behind a shared link, the same seeds eject a member with and without the fix.
