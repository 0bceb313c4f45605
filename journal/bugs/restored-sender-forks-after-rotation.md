# A restored sender with a new key overwrites confirmed bytes, and everything exits with 0

- **Status:** fixed
- **Found by:** the recovery tester, a model
- **Symptom:** Readers output bytes of both branches.
- **Cause:** The old key was retired at the backup's end, and members took their later frames for damage.
- **Fix:** A resumed sender now asks the members before it announces anything or reads input (`ResumeCheck`). They
  answer from their disks, whichever key signed the stream. It fails if they are ahead. A member whose last frame lies
  beyond the end of its retired key reports a conflict instead of repairing it, and serves that frame as proof after a
  chain conflict.
- **Cost:** A resume needs a majority, or half of the roster after `--eject-after`, and spools no input until then. New
  query and reply fields.
- **Test:**
  `tests/process/test_stale_stream_sender.py::test_restored_sender_with_a_new_key_fails_before_it_signs_a_frame`: fails
  on 0.3.0, and passed ten times. The reproductions passed three times, with their variants, and their controls once.
