# With a group and a `--buffer` that fills within `--rate-window`, `--min-rate` can keep a slow member of a stream, so all members run at its rate

- **Status:** open
- **Found by:** a tester of the fixes, a model
- **Symptom:** A stream of 24 Mbit/s had a floor of 12 Mbit/s and a buffer of 8 MB, and one member's own link carried 4 Mbit/s. By fan-out, 8 of 13 runs did not eject it within 33 s.
  Release 0.3.0 ejected it after 12 to 13 s in all 11 runs. It also showed with multicast, and with `--stripes 1`, but not by relay.
- **Cause:** [The retry of the group](flooded-multicast-ejects-lagging-member.md) makes the member continue at the sender's offset and back-fill. The buffer fills, so the live data slows to the rate
  of the back-fill. The member then keeps up with the live data, and only a backlog of that counts as slowness.
- **Fix:** Two trial builds each ejected the member in time in all ten runs. One omits the retry in streams, which loses its benefit there. The other counts a back-fill's backlog after a retry, and
  was not tested for wrong ejections.
- **Cost:** None
- **Test:** `tests/process/test_rate_floor_with_backlog.py::test_stream_ejects_a_slow_member_that_holds_the_full_buffer`, an expected failure.
