# After a `reload` removes members from a stream that has ejected others, a take-over can abandon confirmed bytes

- **Status:** open
- **Found by:** the history tester, a model
- **Symptom:** Two of five members are ejected and far behind. A `reload` removes two of the other three. The sender and the last holder
  then fail. `--take-over` finds a majority in the two ejected members, and continues at 3 MB although 12 MB were confirmed.
- **Cause:** A roster change needs both majorities to store the record, but not the confirmed bytes. `--max-ejected` keeps those on
  half of the roster only while the roster stays the same, and a stream continues with more ejections after a `reload`.
- **Fix:** Not tried yet. Refuse a stream's roster change unless at least half of the new roster holds the confirmed bytes or is
  marked as catching up, or mark the ejected members as catching up when the roster changes.
- **Cost:** None
- **Test:** `tests/process/test_removed_stream_holders.py::test_take_over_keeps_confirmed_bytes_after_a_reload_has_removed_their_holders`.
  It passes without the `reload`.
