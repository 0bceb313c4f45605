# With multicast, one busy host slows all others by up to 30%

- **Status:** open
- **Found by:** a model that measured the real system; shown again by the stress tester, a model
- **Symptom:** Idle members finish at the rate of one host that reaches over 70% of the sender's rate.
- **Cause:** `CapacityLimiter` lowers the rate while over 0.2% of the members are backlogged. Below 500 members, one is enough.
- **Fix:** Not tried yet. Require more than one backlogged host, and compare `treecast-sim score` before and after.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_one_busy_host_does_not_slow_the_group`, in which the idle members take 15.3 s instead of 11.9 s.
