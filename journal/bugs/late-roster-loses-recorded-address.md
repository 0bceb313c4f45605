# A member whose name does not resolve cannot catch up if a sender without state starts during an outage

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** Only a wiped member answers in the first 5 s. The others return and the push is delivered, but that member cannot fetch the version.
- **Cause:** The sender took addresses from the recorded roster only before its run, and then replaced that roster with one that lacks the address.
- **Fix:** Whenever its record changes, a sender that lacks addresses looks them up in the recorded rosters. If it finds one, it continues in a new
  generation with that address, as after a change of its own address.
- **Cost:** None
- **Test:** `tests/process/test_late_recorded_address.py::test_member_whose_name_does_not_resolve_keeps_its_address_after_an_outage`, which fails
  without the fix.
