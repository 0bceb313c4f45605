# One failed take-over with the previous key blocks every later one

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** Neither key could take the stream over afterwards.
- **Cause:** The survey ignored announcements that its key could not verify, and built the fence from a lagging
  member's.
- **Fix:** A take-over fails before its fence if a member runs a later announcement that no line of `sender.key`
  verifies.
- **Cost:** One member can make a take-over fail; the error names it.
- **Test:** `tests/process/test_stream_key_rotation.py::test_take_over_with_the_previous_key_changes_nothing`: fails on
  0.3.0, and passed ten times. The reproductions and their controls passed once.
