# After `--eject-after`, wiped members let a restored sender resume over confirmed bytes

- **Status:** fixed
- **Found by:** the lead, a model
- **Symptom:** Two of three members were wiped, and the holder was down. A sender from a backup continued the stream at an earlier offset.
- **Cause:** Half of the roster had to answer, and members with a new disk counted.
- **Fix:** Only members that have caught up count, unless all answer or the state has released nothing yet.
- **Cost:** Such a resume waits until the silent members return or leave the roster.
- **Test:** `tests/process/test_stream_forks.py::test_wiped_members_do_not_let_a_restored_sender_resume` fails without the fix.
