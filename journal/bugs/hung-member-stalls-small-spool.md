# A member with a hung disk stops a stream for good if `--stream-spool` or `--buffer` holds only a few frames

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** Without `--min-rate`, one of ten members hung, and the stream made no progress in 180 s. Nobody was ejected.
- **Cause:** A member counted as lagging only once the majority was half a buffer ahead. Members confirm whole frames, so in a buffer of
  about two frames the majority may stop short of that.
- **Fix:** A member also lags while it is behind the majority, fills the buffer and confirms nothing.
- **Cost:** None
- **Test:** `SpoolOfFewFrames.MemberWithHungStorageIsEjected` in `tests/unit/sim/small_spool_test.cpp`, which fails without the fix. The bug
  was shown only in the simulator.
