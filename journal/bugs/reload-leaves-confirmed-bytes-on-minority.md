# After a `reload` removes members from a stream that has ejected others, a take-over can abandon confirmed bytes

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** Two of five members are ejected and far behind. A `reload` removes two of the other three. The sender and the last holder
  then fail. `--take-over` finds a majority in the two ejected members, and continues at 3 MB although 12 MB were confirmed.
- **Cause:** A roster change needs both majorities to store the record, but not the confirmed bytes. `--max-ejected` keeps those on
  half of the roster only while the roster stays the same, and a stream continues with more ejections after a `reload`.
- **Fix:** Each announcement of a stream has the offset that was confirmed when its roster took effect. While a member is silent, a take-over needs an
  answering member that holds that offset.
- **Cost:** The take-over fails until a holder returns or the roster is forced.
- **Test:** `tests/process/test_removed_stream_holders.py::test_take_over_keeps_confirmed_bytes_after_a_reload_has_removed_their_holders` was an
  expected failure, and now passes.
