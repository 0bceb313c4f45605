# A taken-over sender keeps accepting input once its successor has rotated the key

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** It stayed in `sending` with no member.
- **Cause:** Refusals were sealed with the successor's key, and one that the sender could not verify caused only a
  warning.
- **Fix:** A restarted sender fails in the resume check. A refusal is sealed with its recipient's key, and a running
  sender fails if it is refused and has had no feedback for `--eject-after`.
- **Cost:** None
- **Test:** `tests/process/test_stream_key_rotation.py::test_old_sender_fails_after_its_successor_has_rotated_the_key`:
  fails on 0.3.0, and passed ten times. The reproductions and their controls passed once.
