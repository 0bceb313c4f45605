# `tail` outputs bytes that its receiver knows to be abandoned, and exits with 0

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** A reader with a backlog, or of a replaced stream, output 100,000 abandoned bytes.
- **Cause:** The reader loaded the take-overs only when it ran out of data, and only for the current stream.
- **Fix:** It loads them every 200 ms, at each new run's first frame and at the trailer. `history` keeps a stream's
  latest take-overs. For an entry of an earlier release, the reader stops at the abandoned range.
- **Cost:** Two fields in `history`.
- **Test:** `tests/process/test_stream_branches.py::test_readers_stop_before_the_abandoned_bytes_of_their_receiver`:
  fails on 0.3.0, and passed ten times. The reproductions passed three times, with their variants, and their controls
  once.
