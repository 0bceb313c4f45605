# A resumed promotion, or a resume after `cp -al`, forgets its ejections

- **Status:** fixed
- **Found by:** the decisions, history and inputs testers, all models
- **Symptom:** A member that `eject` had removed took part again, and the push waited for it.
- **Cause:** A promotion, a repeated `send` and a rollback run on a transfer that is recorded as delivered, so each start readmitted everybody. New ctimes begin a new transfer, whose journal was empty.
- **Fix:** `TransferRecord::has_unfinished_run` limits readmission to the first run after a delivery. A new transfer that continues an unfinished label copies the journal.
- **Cost:** One appended stored field.
- **Test:** `tests/process/test_ejection_notices.py::test_resumed_promotion_keeps_its_ejections` and `test_resume_after_a_hard_link_snapshot_keeps_its_ejections`. The three reproductions with real processes passed once each.
