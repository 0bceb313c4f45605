# With a group and a `--buffer` that fills within `--rate-window`, `--min-rate` can keep a slow member of a stream, so all members run at its rate

- **Status:** fixed
- **Found by:** a tester of the fixes, a model
- **Symptom:** A stream of 24 Mbit/s had a floor of 12 Mbit/s and a buffer of 8 MB, and one member's own link carried 4 Mbit/s. By fan-out, 8 of 13 runs did not eject it within 33 s.
  Release 0.3.0 ejected it after 12 to 13 s in all 11 runs. It also showed with multicast, and with `--stripes 1`, but not by relay.
- **Cause:** [The retry of the group](flooded-multicast-ejects-lagging-member.md) makes the member continue at the sender's offset and back-fill. The buffer fills, so the live data slows to the rate
  of the back-fill. The member then keeps up with the live data, and only a backlog of that counts as slowness.
- **Fix:** After a retry, a back-fill with a backlog and a congested path from the member's own rack keeps the floor's
  window open (`Fetcher::detect_congested_backfill`). Two forms that also accepted the live parents' evidence each
  ejected a recovered member in one simulated run. Omitting the retry in streams would have reopened the bug that it
  fixes.
- **Cost:** None measured: 96 simulated runs behind a narrow rack link ejected nobody
- **Test:** `tests/process/test_rate_floor_with_backlog.py::test_stream_ejects_a_slow_member_that_holds_the_full_buffer`, which passed 8 of 8 runs.
