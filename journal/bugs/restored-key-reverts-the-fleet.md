# After a key's line is removed and added again, one stale member reverts the whole fleet

- **Status:** fixed
- **Found by:** the recovery tester, a model
- **Symptom:** A push, a rollback and a retirement were undone on every host.
- **Cause:** Members deleted the entries of the removed key, and forgot their latest transfer.
- **Fix:** They store those entries beside the record, neither offer nor compare them, and merge them back when the key returns.
  The stored transfer then resumes too.
- **Cost:** One more field in the stored record.
- **Test:** `tests/process/test_key_rotation.py::test_decisions_return_with_their_key`, which fails on 0.3.0. The tester's
  reproduction passed three times, and its control once.
