# If `--only` has never selected a majority of the roster, every push of that dataset waits for `--eject-after` while any unselected member is down

- **Status:** fixed
- **Found by:** the tester of the state fixes, a model
- **Symptom:** Two of seven members receive v1 and v2. While one of the other five is down, v3 is published only after `--eject-after`,
  and fails with a shorter `--deadline`. The log says that most members have no record, although all have one. `eject` refuses the absent
  member as "not in the roster". Release 0.3.0 delivers v3 within 10 s.
- **Cause:** Only a member that receives a transfer calls `StateFollower::confirm_record`. One that only votes stays unconfirmed for good,
  so `RosterQuorum::has_read_majority` treats every push like the dataset's first.
- **Fix:** A member whose record has delivered versions, none of which selects it, confirms that record with the same
  refresh as a member that catches up.
- **Cost:** Each such member reads its neighbours' records once, and up to 64 members those of a majority.
- **Test:** `tests/process/test_partial_only_dataset.py::test_later_push_does_not_wait_for_an_unselected_member`. It passes if all
  members run. Its set-up now waits until the records are confirmed, which took up to 1.6 s under load; without that wait
  it failed once in eleven runs.
