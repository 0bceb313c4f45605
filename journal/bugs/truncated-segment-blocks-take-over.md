# Every `--take-over` fails if the only holder of some frames has a truncated segment

- **Status:** fixed
- **Found by:** the fault finder, a model, in seed 11009909
- **Symptom:** Each attempt ended with "could not fetch the last frames from n0; repeat it".
- **Cause:** The import passes a frame that it has fetched and found damaged. The member could not read the missing bytes and sent nothing, which
  the import took for a timeout.
- **Fix:** A fenced member serves missing bytes as zeros, as it already serves damaged ones unverified.
- **Cost:** Members join late after those bytes, as after [any frame that nobody has intact](take-over-truncates-at-old-damage.md).
- **Test:** `tests/process/test_truncated_segment.py::test_take_over_keeps_the_frames_after_a_short_segment`, which fails without the fix.
