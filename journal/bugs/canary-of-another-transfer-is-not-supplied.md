# A wiped member of a canary stays on the fleet's version if the canary's only holders have received that label from another state directory

- **Status:** open
- **Found by:** the fault finder (seed 11014753), and then the lead on the real binary, both models
- **Symptom:** A canary is delivered to one of its two members. While that one is down, another state directory sends the same label to the
  other. The first is then wiped, and gets the fleet's version instead of the canary. Release 0.3.0 does the same.
- **Cause:** From the log: the second sender finds no running holder, so it creates another transfer. The wiped member asks for the transfer
  that its own entry names, which nobody holds any more.
- **Fix:** Not tried. The member would have to accept a transfer of the same label and checksum whose selection omits it.
- **Cost:** None
- **Test:** `tests/process/test_canary_of_another_transfer.py::test_wiped_member_fetches_its_canary`, an expected failure in 10 of 10 runs.
  It passes if one state directory sends both canaries.
