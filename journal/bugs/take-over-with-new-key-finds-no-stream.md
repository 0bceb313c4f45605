# A sender with a new key ignores the members' earlier stream

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** A take-over said that no stream existed, and a consumer resumed in another stream.
- **Cause:** The survey verified with the current key only.
- **Fix:** It uses every line of `sender.key`, and the fence retires the earlier key. It counts its majority in the
  recorded roster also then. A new stream learns of earlier ones from the members' histories, which need no key.
- **Cost:** None
- **Test:**
  `tests/process/test_stream_key_rotation.py::test_take_over_with_both_keys_continues_the_stream_of_the_earlier_one` and
  `test_new_stream_of_a_new_key_knows_the_earlier_stream`: fails on 0.3.0, and passed ten times. The reproductions and
  their controls passed once.
