# Revoked contents are published under a generated label

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** Members that had missed a `revoke`, or that got a small source quickly, published its contents.
- **Cause:** A generated label counted as committed from its announcement on.
- **Fix:** Every push takes the label vote, and no commit precedes the majority read.
- **Cost:** No push publishes on a minority. A generated label costs two more synced writes at each member.
- **Test:** `tests/process/test_majority_read.py::test_minority_that_missed_a_revocation_does_not_publish_its_contents`. The test fails on 0.3.0 and
  passes now. The reproduction was rerun once, and passed. The race with a small source has no test of its own, because an attempt did not fail on
  0.3.0.
