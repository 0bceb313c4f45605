# A fleet-wide command ranks below an earlier canary, whose absent members never follow it

- **Status:** fixed
- **Found by:** the decisions tester, a model
- **Symptom:** A member stayed on a canary from a host with a fast clock.
- **Cause:** The sender compared its generation only with the fleet's version.
- **Fix:** It compares it with the canaries too. A canary ignores those that began later.
- **Cost:** None
- **Test:** `tests/process/test_command_order.py::test_fleet_wide_push_outranks_a_canary_from_a_fast_clock`. The test fails on 0.3.0 and passes now.
  The reproduction was rerun once, and passed.
