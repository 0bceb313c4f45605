# A consumer that hangs behind `tail` until the spool is full can lose the bytes that were still in its pipe

- **Status:** fixed
- **Found by:** the connectors tester, a model
- **Symptom:** In `treecast tail ... | consumer`, the only consumer hangs or crashes within 1 MiB before the end of a
  segment, and the spool then needs that segment's space. The restart from the consumer's stored offset fails with "this
  receiver does not hold it", and the gap is permanent. No `--stream-retention` is set, and the member is not ejected.
- **Cause:** `SpoolReader::enter_next_segment` marks a segment as read and unlocks it at the next `read()`. `run_tail`
  calls that as soon as the bytes are in the pipe, which it enlarges to 1 MiB.
- **Fix:** `tail` waits until its pipe is empty (`FIONREAD`) before it marks or unlocks a segment, also at a gap, an end
  or a replacement, and marks nothing if the consumer closes the pipe first. An output that fits the pipe
  [was fixed later](tail-marks-short-output-read.md). Bytes in a
  consumer's own buffer count as read.
- **Cost:** The pipe runs empty once per segment, and `tail` exits only after its consumer has emptied it. One field in
  `StreamReaderOptions`.
- **Test:** `tests/process/test_consumer_restart.py::test_consumer_resumes_at_bytes_that_it_left_in_the_pipe`, run ten
  times. A consumer that hangs 1,000 bytes after the segment's end resumes.
