# A second failed sync discards data that was claimed as durable

- **Status:** fixed
- **Found by:** the storage tester, a model
- **Symptom:** After two failed syncs the frame file was empty, and the push restarted from zero.
- **Cause:** A failed sync truncated the frame file at the first frame written since the last sync, which included
  rewritten durable frames.
- **Fix:** The sink tracks the ranges of newly written frames. It truncates those at the end and zeroes the others, so
  repairs and back-fills keep later frames too.
- **Cost:** None
- **Test:** `StorageFaultTest.SecondFailedSyncKeepsTheDurableFrames` in `tests/unit/storage/storage_fault_test.cpp`. The
  reproduction scripts pass with the real binary.
