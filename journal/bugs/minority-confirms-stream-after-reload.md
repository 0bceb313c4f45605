# After a `reload` leaves most of a stream's roster ejected, a minority confirms bytes that a take-over then abandons

- **Status:** fixed
- **Found by:** the tree tester, a model
- **Symptom:** Two of five members were ejected, and a `reload` removed two others. The one remaining member of three then confirmed 12 MB alone.
  After it and the sender failed, `--take-over` found a majority in the two ejected members, and continued at 3 MB.
- **Cause:** `SenderSession` applies `--max-ejected` to a stream only for new ejections, so it releases bytes with two of three members ejected.
  [The announced release point](reload-leaves-confirmed-bytes-on-minority.md) covers only the bytes from before the `reload`.
- **Fix:** While more than `--max-ejected` and more than half of the members are ejected, a stream confirms and releases
  nothing, reaches no verdict, and logs why. This also covers a resume with a smaller roster.
- **Cost:** Such a stream waits until members return or leave the roster.
- **Test:** `tests/process/test_minority_stream_holders.py::test_take_over_keeps_bytes_that_were_confirmed_after_a_reload`. It passes if the `reload`
  removes nobody.
