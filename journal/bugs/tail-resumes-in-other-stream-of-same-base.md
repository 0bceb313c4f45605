# `tail --from-offset` continues in another stream of the same base

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** On a reimaged member, it output the third stream from the first one's offset.
- **Cause:** Members reported only their latest stream to a new sender.
- **Fix:** The query has the base, and members answer from `history`.
- **Cost:** New query and reply fields.
- **Test:** `tests/process/test_stream_branches.py::test_members_report_an_earlier_stream_of_the_same_base`: fails on
  0.3.0, and passed ten times. The reproductions and their controls passed once.
