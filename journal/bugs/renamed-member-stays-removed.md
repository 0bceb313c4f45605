# A member that is renamed during a stream considers itself removed until the stream ends, and its `tail` exits with 3

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** The roster's row gets a new name, the sender reloads, and the receiver restarts with that name and its data. The sender counts it as
  delivered and exits with 0, but the member's `status` says `ejected (removed)`, and its `tail` exits with 3 once the stream pauses for 5 s.
- **Cause:** `HeldTransfer`'s constructor, `TransferRecords::save_announcement` and `SpoolReader::find_interruption` use the stored notice without
  comparing its member name or generation. The sender has never ejected the new name, so it sends no readmission.
- **Fix:** A session that starts under another name than the stored notice's deletes that notice, on disk too.
- **Cost:** None
- **Test:** `tests/process/test_member_changes.py::test_renamed_member_does_not_keep_the_notice_of_its_previous_name`. It was an expected failure before the fix.
