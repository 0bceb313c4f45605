# With `--min-rate 0`, 4 s of silence at a full buffer ejects a member

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** A paused member was ejected after 4.0 s, and an absent one got a gap.
- **Cause:** The rule for silent members ignored `--min-rate`.
- **Fix:** With `--min-rate 0`, only `--eject-after` ejects a silent member.
- **Cost:** Such a stream can block its producer for `--eject-after`.
- **Test:** `tests/process/test_stream_ends.py::test_stream_without_a_rate_floor_waits_for_a_silent_member_until_eject_after`
