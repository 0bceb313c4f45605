# A restored sender with a new key waits for ever for a member that holds forked frames

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** The member's later frames were not yet synced when the sender asked, so the stream resumed. It then confirmed nothing, and
  reported no fork.
- **Cause:** The sender verified a suspect's frame only with its present key.
- **Fix:** It also accepts the stream's retired keys as evidence of a fork.
- **Cost:** None
- **Test:** `StreamFault.RestoredSenderWithANewKeyDetectsAForkAfterItHasResumed` in `tests/unit/sim/stream_fault_test.cpp`, which fails
  without the fix. The bug was shown only in the simulator.
