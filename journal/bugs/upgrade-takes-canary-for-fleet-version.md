# After an upgrade from 0.2.0, a member can publish a canary that never selected it, and deletes the fleet's version

- **Status:** fixed
- **Found by:** the second tester of the decision fixes, a model
- **Symptom:** Release 0.2.0 sent v1 to the fleet, and the canaries v2 and v3 to different members. Every member is in a canary, or the
  others are down. After the upgrade, a canary v4 deletes v1 on a member of v3. Once v4 is revoked, that member fetches v2 and makes it
  current, even if the members of v2 were rolled back. Release 0.3.0 leaves it without `current`.
- **Cause:** No running member has the announcement of v1, so `find_fleet_entry` takes the oldest entry without a scope, although its
  roster omits members of the recorded one. `TransferSlot::find_substitute_roster` then extends that entry to the recorded roster.
- **Fix:** An entry without a scope is not the fleet's if it omits a member that a later such entry selects. It then
  gets no substitute roster. Without a fleet's entry, the clean-up keeps the newest version of those releases that no
  entry names, and a revoked canary returns to it.
- **Cost:** None
- **Test:** `tests/process/test_upgrade_canaries.py::test_member_does_not_publish_a_canary_that_never_selected_it`. With live receivers
  of 0.2.0, the member returns to v1 if another member is in no canary.
