# A member that missed a `retire` keeps its gate open if a `rollback` to that version has since failed without a majority

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** A member is down during `retire`, and during a `rollback` to its current version from another state directory, which
  reaches no majority. When it returns, its gate stays open, although all other members have deleted the dataset.
- **Cause:** From reading: the member adopts the failed run from a neighbour, and its stored version gets that run's generation, which is
  above the retirement's. `TransferSlot::stop_abandoned_run` drops such a run only if the record has a target, and a retired dataset has none.
- **Fix:** A member also abandons an uncommitted run of a stored version if a retirement applies. It stores that run's
  generation in a field of its own, which does not exempt the version from a retirement.
- **Cost:** One appended field of the version record.
- **Test:** `tests/process/test_missed_retirement.py::test_member_follows_a_missed_retirement_after_a_rollback_without_a_majority`.
  It passes without the `rollback`.
