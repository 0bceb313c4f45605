# After a revoked canary, a member that joined since the last fleet-wide push has no current version

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** It has no `current` and no open gate until the next `send` or `rollback`, although its neighbours hold the fleet's version.
- **Cause:** A member can fetch a version only as part of the roster of its announcement, and the fleet's announcement does not list the new
  member.
- **Fix:** A member that a canary has selected, and that the fleet's announcement does not list, runs that announcement
  among the recorded roster. Its probes and requests carry a tag of that roster, and a `SelectionServer` at each holder
  answers them. If the key of the fleet's version has been removed, nobody can fetch that version until a `rollback`
  signs it again, as for a wiped member.
- **Cost:** Probes and requests have a new field.
- **Test:** `tests/process/test_current_version.py::test_new_member_gets_the_fleet_version_after_its_canary_is_revoked`
  and `test_new_rack_gets_the_fleet_version_after_its_canary_with_other_stripes_is_revoked`. The tester's reproduction
  passes.
