# If every member has lost its copy of the roster, wiped members do not fetch a version from its holder until the next push

- **Status:** open
- **Found by:** the fault finder, a model, in seed 131557, and a fixer, a model, on the real binary
- **Symptom:** All members but one were wiped. That one restarted with an intact version, but without its file in `rosters`. Nobody had caught
  up after 90 s. The holder's gate stayed open, and a repeated `send` delivered to all. If the holder keeps running, or keeps that file,
  the others catch up.
- **Cause:** A receiver has no configured peers. It learns their addresses only from the roster, and the record has only the roster's digest.
- **Fix:** No fix is possible once the last copy is lost. The holder has no address to send to, a wiped member knows neither a peer nor a
  multicast group, and no sender runs. The loss is of the same kind as that of the last copy of a data file. A second file on each
  member would only make it take two lost files on that disk, and was not built.
- **Cost:** None
- **Test:** `tests/process/test_lost_roster.py::test_wiped_members_catch_up_from_the_only_holder` is an expected failure without the roster
  file, and passes with it. Both cases check the holder's gate and the repeated `send`.
