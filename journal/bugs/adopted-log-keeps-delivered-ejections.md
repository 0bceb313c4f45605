# On a replacement sender, a `send` of a version that it once rolled back to ejects healthy members for their absence from that rollback

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** A new state directory rolls back to v1 while a member is down, and later pushes or cancels another label.
  A `send` of v1 then ejects that member at once as `never_seen`, with the rollback's detail, although it is running.
- **Cause:** A rollback from the members' log stores no `labels/LABEL`, so `restore_delivered_transfer` skips the version.
  `adopt_imported_log` then begins the same transfer ID as unfinished, and `NoticeJournal` keeps the rollback's ejections.
- **Fix:** A log that the state directory has already sent in an earlier command, whether delivered, abandoned or
  cancelled, is adopted as a delivered transfer, which readmits its ejected members.
- **Cost:** None
- **Test:** `tests/process/test_send_after_stateless_rollback.py`. Its case with a new state directory fails without the fix.
