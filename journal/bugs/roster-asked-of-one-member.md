# A push waits for ever for the previous roster if the first member to answer lacks it

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** After a reload, a sender without state logged "no member has supplied that roster" and advised `--force-roster`, although two
  running members had the roster. No disk had failed.
- **Cause:** The sender runs one fetch for each object, and always started it at the members of its first vote. A member may have a record
  without the rosters that it names.
- **Fix:** Each exchange starts at a random vote.
- **Cost:** None
- **Test:** `Operator.SenderFetchesARosterFromAnotherMemberThanTheFirstToAnswer` in `tests/unit/sim/roster_supply_test.cpp`.
  It fails without the fix. The bug was shown only in the simulator.
