# A restored sender reopens a delivered stream, and stops the running one

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** The running sender and its readers exited with 1.
- **Cause:** A resume takes the wall clock as its generation, so nobody refused it.
- **Fix:** A resumed sender now asks the members before it announces anything or reads input (`ResumeCheck`). They
  answer from their disks, whichever key signed the stream. It fails if they have replaced its stream.
- **Cost:** A stream that another has replaced on the members can no longer be resumed.
- **Test:** `tests/process/test_stale_stream_sender.py::test_restored_sender_does_not_reopen_a_delivered_stream`: fails
  on 0.3.0, and passed ten times. The reproductions and their controls passed once.
