# A take-over drops intact, confirmed frames that follow a damaged one

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** It continued at 4000 of 10000, although every frame had an intact copy.
- **Cause:** One failed fetch discarded the rest of a holder, and a damaged holder counted as satisfied whatever its
  end. A damaged header also hid the later frames of its segment.
- **Fix:** A fenced member serves its frames unverified, and finds its last frame past a damaged header. The import
  excludes only the failed frame of a holder, and retries a timeout until `--eject-after`. It restarts after a frame
  that nobody has intact, unless most members end before that frame.
- **Cost:** Members join late after a frame that nobody has intact.
- **Test:** `tests/process/test_take_over_holders.py::test_take_over_keeps_the_frames_after_a_damaged_one`: fails on
  0.3.0, and passed ten times. The reproductions passed three times, with their variants, and their controls once.
