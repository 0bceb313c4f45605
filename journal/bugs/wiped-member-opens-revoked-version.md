# A wiped member in a minority partition fetches a revoked version and opens its gate

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** The gate stayed open until the partition ended.
- **Cause:** The refresh gave up on silent neighbours after 2 s, however many they were.
- **Fix:** After those 2 s, the member needs the records of a majority of up to 64 evenly spaced members. If it is unconfirmed, it counts itself only
  after 60 s.
- **Cost:** A member in a minority partition publishes no version that it has fetched without a sender.
- **Test:** `tests/process/test_majority_read.py::test_wiped_member_in_a_minority_does_not_publish_a_revoked_version`. The test fails on 0.3.0 and
  passes now. The reproduction was rerun once, and passed.
