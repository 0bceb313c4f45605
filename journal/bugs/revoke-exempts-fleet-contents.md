# `revoke` never bars contents that the fleet's version had then

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** They were published again after the fleet had moved on.
- **Cause:** The revocation was signed without contents.
- **Fix:** It always has them, at a generation that is not below any version's. A sender whose source has the fleet's contents
  sets `allows_revoked` in its commit.
- **Cost:** Contents that became the fleet's version with `--allow-revoked` need that option only once.
- **Test:** `tests/process/test_revoked_contents.py::test_revoked_contents_are_exempt_only_while_the_fleet_has_them`, which fails
  on 0.3.0. The tester's reproduction passed three times, and its control once. Scripts that accepted a warning were run without
  that branch.
