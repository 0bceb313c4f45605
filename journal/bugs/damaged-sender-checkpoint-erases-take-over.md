# A damaged checkpoint makes a sender forget its take-over

- **Status:** fixed
- **Found by:** the records tester, a model
- **Symptom:** It resumed without announcing the take-over, and `tail` continued after abandoned bytes.
- **Cause:** A damaged checkpoint was read as an empty one.
- **Fix:** A sender refuses to resume if its checkpoint is damaged or missing. `--take-over` imports the state again.
- **Cost:** None
- **Test:**
  `tests/process/test_stale_stream_sender.py::test_sender_with_a_damaged_checkpoint_can_only_take_the_stream_over`:
  fails on 0.3.0, and passed ten times. The reproductions and their controls passed once.
