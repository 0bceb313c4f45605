# While a producer's backlog fills a stream's buffer, a member whose disk stalls for 7 s is ejected although it delays nobody

- **Status:** fixed
- **Found by:** the resume tester, a model
- **Symptom:** With `--buffer 100MB` at 8 Mbit/s, a member that was 8 MB behind was ejected as `below_rate_floor`, "fell a whole --buffer behind
  the other members". The others still had 90 MB to receive. The same case ejected nobody before
  [the fix for small spools](hung-member-stalls-small-spool.md).
- **Cause:** `is_stuck` in `EjectionPolicy::evaluate_stream_buffer` needs only a full buffer and any lead of the majority. A producer that is
  faster than the network, as after a resume, always keeps the buffer full.
- **Fix:** A member counts as stuck only if the majority is within two frames of the buffer's end.
- **Cost:** None
- **Test:** `tests/process/test_stream_backlog_ejection.py::test_member_that_is_a_fraction_of_the_buffer_behind_is_not_ejected` was an expected
  failure, and now passes.
