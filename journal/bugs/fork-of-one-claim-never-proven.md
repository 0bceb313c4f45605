# A stream that resumes from a backup hangs without an error if a minority passes its lost frames on to the other members

- **Status:** fixed
- **Found by:** the fault finder, a model, in seeds 11009763 and 11016892
- **Symptom:** Three of eight members were ahead of the backup, and were ejected. The others fetched a lost frame from them, and confirmed
  nothing more. The sender neither ejected them nor advised `--take-over`.
- **Cause:** Members at the same offset share one claim. `ForkDetector` suspected only the last member of a claim, whose fork was already
  proven, so it never had the proofs of half of the members.
- **Fix:** It suspects the members of a claim in turn.
- **Cost:** None
- **Test:** `StreamFault.RestoredSenderDetectsAForkThatAMinorityHasPassedOn` in `tests/unit/sim/stream_fault_test.cpp`, which fails without the
  fix. The bug was shown only in the simulator.
