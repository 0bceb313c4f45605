# A new member that got the fleet's version through `send --only` cannot repair it or fetch it again

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** A host is added to the roster, and gets the current version with `send --version v1 --only name=HOST`. After damage its gate stays
  closed, and after the loss of its disk it has no version, although every other member holds the same transfer.
- **Cause:** The member's only target is the announcement of the selection, whose roster lists nobody else. `TransferSlot::list_targets` skips the
  fleet's announcement, whose roster predates the member.
- **Fix:** A member that a canary has selected, and that the fleet's announcement does not list, runs that announcement
  among the recorded roster. Its probes and requests carry a tag of that roster, and a `SelectionServer` at each holder
  answers them.
- **Cost:** Probes and requests have a new field.
- **Test:** `tests/process/test_member_changes.py::test_member_that_got_the_fleets_version_with_only_is_repaired`.
