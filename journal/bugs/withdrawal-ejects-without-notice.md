# A member that `revoke` or `retire` ejects gets no notice

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** The report lists the member as ejected. When it returns, it follows the decision, but neither its `status` nor its log shows
  the ejection.
- **Cause:** `WithdrawalSession::eject_members` only records the notice for the report. It signs and sends none, and a member stores
  notices only with a transfer.
- **Fix:** `revoke` and `retire` add a signed list of their ejections to the record, which neighbours pass on. The
  member logs its entry, and `status` shows it in `withdrawal_ejections` until the next fleet-wide verdict. The tester's
  test expected it in a transfer, which a retired dataset lacks, so it now checks that field.
- **Cost:** A new entry of the record, with about 12 bytes for each ejected member. A run with ejections takes one more
  round trip.
- **Test:** `tests/process/test_withdrawal_notices.py::test_member_that_a_withdrawal_ejected_gets_a_notice`. After an ejection by
  `rollback`, the same member shows the notice.
