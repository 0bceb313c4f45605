# The fourth key rotation makes members discard their own frames, and gives an absent one a gap

- **Status:** fixed
- **Found by:** the streams tester, a model
- **Symptom:** Every member was reported under `joined_late`. The operations tester found that a stream within one
  segment refused that rotation instead.
- **Cause:** The announcement has room for three retired keys. Members took the frames of a dropped key for damage.
- **Fix:** The announcement gives the offset below which keys were dropped, and members treat those frames as trimmed.
  The sender may drop a key once its frames are released, not only once they are deleted.
- **Cost:** Frames of a dropped key are not served, so a member that lacks them joins late. One field in the
  announcement and the checkpoint.
- **Test:** `tests/process/test_stream_key_rotation.py::test_members_stay_complete_through_five_rotations`: fails on
  0.3.0, and passed ten times. The reproductions and their controls passed once.
