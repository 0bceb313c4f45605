# A push never ends if a restarted member finds both missing and wrong bytes in one of its last frames

- **Status:** fixed
- **Found by:** the fault finder, a model, in seeds 11001474 and 11003638
- **Symptom:** The member stayed a few kilobytes short of the end, requested nothing and was not ejected. Release 0.3.0 does not have this bug.
- **Cause:** `PartialFrameChecker` discarded a stored chunk without updating the replica's status. `consumed_end` stayed above the chunk, and the
  fetcher requests nothing below it. Only a later job corrected that, and near the end of the log none ran.
- **Fix:** The pipeline updates its status after such a discard.
- **Cost:** None
- **Test:** `ExternalChangeTest.ConsumedEndFallsToAChunkThatFailsInAnIncompleteFrame`, which fails without the fix. Both seeds pass. The bug was
  shown only in the simulator.
