# After an upgrade from 0.2.0, a revoked canary's members can return to an older version than the fleet's

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** Release 0.2.0 sent v1 to one roster and v2 to a smaller one, and the omitted host still runs. After the upgrade, a canary is sent and revoked,
  both with exit code 0. Its member's `current` is then v1 with an open gate, while the fleet has v2.
- **Cause:** Announcements of 0.2.0 have no scope, so `has_scope_of` replaces only those of the same roster, and the omitted host spreads that of v1.
  `TransferSlot::list_targets` takes the oldest announcement in the record for the fleet's. `VersionCleaner::retire_versions` and
  `StateFollower::finish_loading` make the same assumption.
- **Fix:** `find_fleet_entry` takes an entry without a scope for the fleet's if it omits no member that is in both the
  previous fleet's entry and the recorded roster. Without a recorded roster, a majority suffices. The targets, the
  neighbours and the clean-up use it, and so does the sender, whose `revoke` refused the older version as the fleet's.
- **Cost:** A member's stored record has the label of the fleet's version.
- **Test:** `tests/process/test_upgrade_rosters.py`, both tests.
