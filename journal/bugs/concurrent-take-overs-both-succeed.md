# Two take-overs both succeed, and the second abandons confirmed bytes

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** Both running members failed with `version_conflict`.
- **Cause:** Both fences had the same term, and the first sender's resume raised its generation above the second fence.
- **Fix:** Members refuse a run whose take-over is older than their fence, whatever its generation, and the resume check
  fails that sender. A later take-over orders announcements in the same way.
- **Cost:** Both overlapping senders may fail; the take-over must then be repeated.
- **Test:** `tests/process/test_stale_stream_sender.py::test_only_the_later_of_two_take_overs_in_one_term_resumes`:
  fails on 0.3.0, and passed ten times. The reproductions and their controls passed once.
