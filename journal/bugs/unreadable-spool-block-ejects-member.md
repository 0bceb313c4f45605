# One unreadable block in a stream's spool gets its member ejected, and can give its readers a permanent gap

- **Status:** fixed
- **Found by:** the upgrade tester, a model
- **Symptom:** On Btrfs, which reports bit rot as `EIO`, a bad block in a frame's header or in a segment's last frame ejected the member as
  `storage_error`. After a reader's repair request, every retry failed and `tail` exited with 3, although the neighbours held the frame. A block in
  a segment that the consumer had already read failed the trim; the member then joined late, and its running reader lost 10 MB. A neighbour's
  request for the block also ejected its holder, and a take-over abandoned the intact, later frames that only that member held.
  The same bytes, changed without `EIO`, are repaired or trimmed.
- **Cause:** `SegmentCursor::read_header` and `read_frame` throw on `EIO`, and only `tail` takes that for damage. A receiver uses them in
  `Spool::load_checksum` (for `trim` and `ChainVerifier`), `find_last_frame`, `verify_frames` and `verify_segment`.
- **Fix:** A receiver replaces a segment that has a bad block with a copy of its readable blocks, and fetches the rest.
  That also follows `EIO` in the chain check, whichever segment it reads. A trim treats an unreadable last frame as a
  damaged one. A block counts as bad only after three failed reads.
- **Cost:** None
- **Test:** `tests/process/test_unreadable_blocks.py::test_unreadable_frame_is_repaired_for_its_reader` and
  `::test_unreadable_segment_that_was_read_is_trimmed`, on Btrfs, ten times.
