# After a stream's end, up to 1 MiB that is still in the pipe from `tail` counts as read

- **Status:** fixed
- **Found by:** a model that fixed [the earlier loss](tail-marks-piped-bytes-read.md)
- **Symptom:** A consumer closed its pipe without reading a short stream, and the segment was marked as read, so the receiver could delete it.
- **Cause:** `tail` waited only 1 s for an output that fits the pipe, because its parent may await the exit before it reads. It then marked the
  segment.
- **Fix:** After that second, `tail` exits and leaves a child process, which keeps the segment locked and marks it only once the pipe is empty.
- **Cost:** One idle process until the consumer reads or closes the pipe.
- **Test:** `tests/process/test_short_tail_output.py::test_output_in_the_pipe_counts_as_read_only_after_it_is_consumed`. It fails without the fix, and
  passed ten times.
