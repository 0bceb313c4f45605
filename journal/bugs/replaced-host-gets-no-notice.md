# A host whose row now has another host's address is not told, and shows `lost_contact` for ever

- **Status:** fixed
- **Found by:** the fixer of the majority rules, a model
- **Symptom:** A server is replaced under the same name during a transfer, and the old one still runs. Its status shows no reason.
- **Cause:** Only a name that left the roster got a removal notice.
- **Fix:** Once a member has joined from its new address, the sender sends a removal notice to the old one. The same host has the new
  generation by then, and ignores it. A host drops that notice when it gets an offer again.
- **Cost:** A new field of the notice. The old host is told only while that roster's session runs.
- **Test:** `tests/process/test_notice_storage.py::test_replaced_host_is_told_that_it_was_removed`, which fails without the fix.
