# A member that missed a `retire` keeps its gate open if a `rollback` to that version has since failed without a majority

- **Status:** open
- **Found by:** the history tester, a model
- **Symptom:** A member is down during `retire`, and during a `rollback` to its current version from another state directory, which
  reaches no majority. When it returns, its gate stays open, although all other members have deleted the dataset.
- **Cause:** From reading: the member adopts the failed run from a neighbour, and its stored version gets that run's generation, which is
  above the retirement's. `TransferSlot::stop_abandoned_run` drops such a run only if the record has a target, and a retired dataset has none.
- **Fix:** Not tried yet. Also drop the run if the retirement is later than the version's publication.
- **Cost:** None
- **Test:** `tests/process/test_missed_retirement.py::test_member_follows_a_missed_retirement_after_a_rollback_without_a_majority`.
  It passes without the `rollback`.
