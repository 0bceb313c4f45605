# A holder that was down while an interrupted push was resumed with `--only` makes that version current on unselected members when it returns

- **Status:** fixed
- **Found by:** the fourth history tester, a model
- **Symptom:** A push of v2 to the fleet is interrupted when some members have published it. One of them is down while the push is resumed with `--only`.
  Within seconds of its return, v2 is current on an unselected member that had never seen the push, although that member's record has the later selection.
- **Cause:** The holder has neither the notice nor the later entry, so it offers the fleet-wide run as it starts. `TransferSlot::is_superseded()` only stops
  offers: `accept_offer()` and `block_unconfirmed_publications()` do not consult it.
- **Fix:** A member neither adopts an active run from another member nor publishes it without a sender, if its record
  has a later run of that transfer with `--only`.
- **Cost:** None
- **Test:** `tests/process/test_deselection_of_absent_holder.py::test_returning_holder_changes_no_unselected_member`.
