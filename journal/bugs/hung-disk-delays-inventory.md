# One member with a hung disk makes `inventory` take over a minute

- **Status:** open
- **Found by:** the operations tester, a model
- **Symptom:** With one member's file system frozen and a write pending on it, `inventory` prints nothing for 62 s. The documented time is 1 s,
  plus 3.6 s if a member is silent. The monitor and the Slurm example run the same query.
- **Cause:** The member answers that it is still collecting, because its background thread is blocked. `InventorySession` waits for such a member
  until `kDownloadTimeout`, 60 s, in each query.
- **Fix:** Not tried yet. Let a member whose collection makes no progress for a few seconds reply with an error.
- **Cost:** None
- **Test:** `tests/process/test_inventory_timeout.py::test_member_with_a_hung_disk_does_not_delay_the_inventory`. It passes if the file system is thawed first.
