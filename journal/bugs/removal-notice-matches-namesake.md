# Host `node1.west` stops as `removed` if it gets the removal notice of `node1`

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** The host listens on the address that `node1` had, and a `reload` removes `node1`. The host shows `removed` and stops
  receiving until its next offer.
- **Cause:** `HeldTransfer::handle_removal` accepted any name that may match the host name.
- **Fix:** A member with a session accepts only its own roster name. Without one, it rejects its known namesakes.
- **Cost:** None
- **Test:** `tests/process/test_notice_storage.py::test_host_ignores_the_removal_of_a_namesake_whose_address_it_takes`, which fails without
  the fix.
