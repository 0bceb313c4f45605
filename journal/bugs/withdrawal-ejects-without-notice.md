# A member that `revoke` or `retire` ejects gets no notice

- **Status:** open
- **Found by:** the history tester, a model
- **Symptom:** The report lists the member as ejected. When it returns, it follows the decision, but neither its `status` nor its log shows
  the ejection.
- **Cause:** `WithdrawalSession::eject_members` only records the notice for the report. It signs and sends none, and a member stores
  notices only with a transfer.
- **Fix:** Not tried yet. Put the ejected names into the record's entry or beside it, so that they spread with it.
- **Cost:** None
- **Test:** `tests/process/test_withdrawal_notices.py::test_member_that_a_withdrawal_ejected_gets_a_notice`. After an ejection by
  `rollback`, the same member shows the notice.
