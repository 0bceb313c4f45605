# A host name with a domain is "unreachable" for `inventory`, `doctor` and the monitor

- **Status:** fixed
- **Found by:** the clients tester, a model
- **Symptom:** Slurm never ran a job on such a host.
- **Cause:** The tools compared names byte for byte.
- **Fix:** Replies say whether the name is a host name, and the tools apply the receiver's own rule. `inventory` prefers an exact match.
  `TREECAST_RECEIVER` and the metrics keep the host name, since a receiver may be in several rosters.
- **Cost:** One field in two replies.
- **Test:** `tests/process/test_host_name_tools.py`
