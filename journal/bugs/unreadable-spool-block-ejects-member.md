# One unreadable block in a stream's spool gets its member ejected, and can give its readers a permanent gap

- **Status:** open
- **Found by:** the upgrade tester, a model
- **Symptom:** On Btrfs, which reports bit rot as `EIO`, a bad block in a frame's header or in a segment's last frame ejected the member as
  `storage_error`. After a reader's repair request, every retry failed and `tail` exited with 3, although the neighbours held the frame. A block in
  a segment that the consumer had already read failed the trim; the member then joined late, and its running reader lost 10 MB. A neighbour's
  request for the block also ejected its holder, and a take-over abandoned the intact, later frames that only that member held.
  The same bytes, changed without `EIO`, are repaired or trimmed.
- **Cause:** `SegmentCursor::read_header` and `read_frame` throw on `EIO`, and only `tail` takes that for damage. A receiver uses them in
  `Spool::load_checksum` (for `trim` and `ChainVerifier`), `find_last_frame`, `verify_frames` and `verify_segment`.
- **Fix:** Not tried yet. On a receiver, treat `EIO` below the synced end as a damaged frame, and replace a segment whose bad block refuses a
  partial write, as `copy_contents` does for datasets.
- **Cost:** None
- **Test:** `tests/process/test_unreadable_blocks.py::test_unreadable_frame_is_repaired_for_its_reader` and
  `test_unreadable_segment_that_was_read_is_trimmed`, expected failures. They pass if the bytes change without `EIO`.
