# One member with a hung disk makes `inventory` take over a minute

- **Status:** fixed
- **Found by:** the operations tester, a model
- **Symptom:** With one member's file system frozen and a write pending on it, `inventory` prints nothing for 62 s. The documented time is 1 s,
  plus 3.6 s if a member is silent. The monitor and the Slurm example run the same query.
- **Cause:** The member answers that it is still collecting, because its background thread is blocked. `InventorySession` waits for such a member
  until `kDownloadTimeout`, 60 s, in each query.
- **Fix:** A member collects its inventory on a thread of its own, which no write blocks. If that thread has used no CPU
  time for 3 s, the member answers all pending queries with an error.
- **Cost:** One more thread in a receiver that has been queried.
- **Test:** `tests/process/test_inventory_timeout.py::test_member_with_a_hung_disk_does_not_delay_the_inventory`. It passes if the file system is thawed first.
  `test_member_whose_reads_block_does_not_delay_the_inventory` covers a blocked read.
