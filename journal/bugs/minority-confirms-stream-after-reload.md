# After a `reload` leaves most of a stream's roster ejected, a minority confirms bytes that a take-over then abandons

- **Status:** open
- **Found by:** the tree tester, a model
- **Symptom:** Two of five members were ejected, and a `reload` removed two others. The one remaining member of three then confirmed 12 MB alone.
  After it and the sender failed, `--take-over` found a majority in the two ejected members, and continued at 3 MB.
- **Cause:** `SenderSession` applies `--max-ejected` to a stream only for new ejections, so it releases bytes with two of three members ejected.
  [The announced release point](reload-leaves-confirmed-bytes-on-minority.md) covers only the bytes from before the `reload`.
- **Fix:** Not tried yet. Release nothing while more than `--max-ejected` members are ejected, or refuse such a roster.
- **Cost:** None
- **Test:** `tests/process/test_minority_stream_holders.py::test_take_over_keeps_bytes_that_were_confirmed_after_a_reload`. It passes if the `reload`
  removes nobody.
