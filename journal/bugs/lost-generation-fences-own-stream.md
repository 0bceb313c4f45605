# A stream that was taken over cannot resume if its `generation` file is unreadable once, or damaged

- **Status:** fixed
- **Found by:** the fault finder, a model, in seeds 11001505, 11003203, 11004435, 11004463, 11007042 and 11010821
- **Symptom:** Every run failed with "a newer sender has taken over", which named the sender's own earlier run. A backward clock step
  had the same effect as the take-over.
- **Cause:** `SenderStore::advance_generation` took the unreadable record for a missing one, and replaced it with the time of day. A push then
  adopts the members' generation. A resumed stream must not, because that generation may belong to another sender.
- **Fix:** A stream's `transfer` record, without which it cannot resume in any case, has a copy of the generation. The higher value counts.
- **Cost:** One more synced record for each run of a stream, and a new field in it. A stream of an earlier release has the copy from its next run on.
- **Test:** `tests/process/test_lost_stream_generation.py::test_stream_resumes_after_a_take_over_without_its_generation_record`. Both cases fail
  without the fix.
