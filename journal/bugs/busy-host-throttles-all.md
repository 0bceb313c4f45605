# With multicast, one busy host slows all others by up to 30%

- **Status:** fixed
- **Found by:** a model that measured the real system; shown again by the stress tester, a model
- **Symptom:** Idle members finish at the rate of one host that reaches over 70% of the sender's rate.
- **Cause:** `CapacityLimiter` lowers the rate while over 0.2% of the members are backlogged. Below 500 members, one is enough.
- **Fix:** One backlogged member alone no longer lowers the rate.
- **Cost:** That member finishes later. A host with several receivers counts as several members.
- **Test:** `tests/process/test_simulated_congestion.py::test_one_busy_host_does_not_slow_the_group` was an expected failure, and now passes.
