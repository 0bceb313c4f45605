# After a key rotation during a canary, the next canary deletes the fleet's version on the selected members

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** The fleet has v1, and a member has the canary v2. The old key is removed, and another canary is sent. That member deletes v1, so its
  jobs for the fleet's version do not start.
- **Cause:** The record loses the announcements of the removed key. `VersionCleaner::retire_versions` then protects only the newest version that
  may lack a verdict, which is the earlier canary.
- **Fix:** A member stores the label of the fleet's version with its record, and takes it from the entries of a removed
  key until a trusted key has one. The clean-up keeps that version. Entries that release 0.3.0 deleted with their key
  cannot be recovered.
- **Cost:** A member's stored record has one more field.
- **Test:** `tests/process/test_earlier_records.py::test_canary_keeps_the_fleets_version_across_a_key_rotation`.
