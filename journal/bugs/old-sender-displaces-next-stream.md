# A taken-over sender restarts, and stops its successor's next stream and every reader

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** The members returned to the old transfer, and both senders failed.
- **Cause:** A resumed stream that had released nothing passed for a new one, and retried above the later generation.
- **Fix:** A resumed sender now asks the members before it announces anything or reads input (`ResumeCheck`). They
  answer from their disks, whichever key signed the stream. It fails if they have had its stream and follow another, and
  its state stays unfinished, so that a restart does not begin a new stream.
- **Cost:** A resume needs a majority, or half of the roster after `--eject-after`, and spools no input until then. New
  query and reply fields.
- **Test:**
  `tests/process/test_stale_stream_sender.py::test_taken_over_sender_without_released_bytes_does_not_displace_the_next_stream`:
  fails on 0.3.0, and passed ten times. The reproductions passed three times, with their variants, and their controls
  once.
