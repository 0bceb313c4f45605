# A member that catches up stalls at a frame that is damaged in an old segment of its only holder

- **Status:** fixed
- **Found by:** the producer fixer, a model
- **Symptom:** A member was 700 MB behind, and its only neighbour had restarted with a flipped bit in that range. After
  100 s it was still at that frame, and ejected as `data_expired`.
- **Cause:** `StreamSink::read` never serves an old segment beyond its damage, but the extent includes it. `LateJoiner`
  skips a retained frame only after it has received damaged copies.
- **Fix:** The read fails once. The bytes are offered again after 30 s and then served, as with damage that arises after
  the verification. The neighbour verifies them and skips the frame.
- **Cost:** None
- **Test:** `StreamSpoolTest.RestartVerifiesOldReleasedSegmentsWhenTheyAreServed` has a new last step. The case of the
  symptom ran once more on real processes, and the member caught up after about 30 s.
