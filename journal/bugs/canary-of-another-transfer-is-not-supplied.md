# A wiped member of a canary stays on the fleet's version if the canary's only holders have that label from another state directory's push that ended without a verdict

- **Status:** open
- **Found by:** the fault finder (seed 11014753), and then the lead on the real binary, both models
- **Symptom:** A canary is delivered to one of its two members. While that one is down, another state directory sends the same label to the
  other. The first is then wiped, and gets the fleet's version instead of the canary. Release 0.3.0 does the same.
- **Cause:** From the log: the second sender finds no running holder, so it creates another transfer. The wiped member asks for the transfer
  that its own entry names, which nobody holds any more.
- **Fix:** The case in which the second push has a verdict is fixed. The record then names both transfers. If no byte of its own arrives for 5 s,
  the member runs the other one among its own selection, and alternates with a growing timeout (`TransferSubstitution`). A fixed choice would
  fail where only holders of the first transfer run.

  In the seed, the second sender was killed after its commit, so no record names its transfer. A holder would have to pass on that
  announcement, and serve an active run among another roster, which probes do not support. That was not tried. Another `send` repairs the member.
- **Cost:** 5 s before such a member starts to fetch.
- **Test:** `tests/process/test_canary_of_another_transfer.py::test_wiped_member_fetches_its_canary`, which fails on 0.4.0 with two state directories.
  `EquivalentTransfer.WipedMemberFetchesItsCanaryFromARunWithoutAVerdict` in `tests/unit/sim/equivalent_transfer_test.cpp` is an expected failure.
