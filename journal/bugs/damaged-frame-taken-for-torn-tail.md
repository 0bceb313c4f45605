# After a power loss, a stream's sender silently drops a spooled frame that is damaged

- **Status:** fixed
- **Found by:** the disk fixer, a model
- **Symptom:** With the earlier contents of `ID.synced` restored and the last frame damaged, the spooled offset fell
  from 200 to 100. The sender then signed other bytes at that offset, and the members' readers got different bytes until
  the fork was detected.
- **Cause:** Only `ID.synced` distinguishes damage from a torn write, and it was never synced.
- **Fix:** A sender syncs `ID.synced` before it reports or sends a frame, and so refuses to resume after such damage.
- **Cost:** A stream's sender syncs twice for each commit instead of once.
- **Test:** `StreamSourceTest.DamageBeforeAPowerLossIsNotTakenForATornTail`, which discards the unsynced state. The run
  with real processes restored the file instead of cutting the power.
