# If only one of many racks reaches the sender, every member stalls for well over 10 s

- **Status:** fixed
- **Found by:** the third fleet tester, a model
- **Symptom:** By relay, the sender lost its path to 39 of 40 racks, which still reached each other. All 80 members stored nothing for 44 s. With 5 of 25 racks reachable, the stall was 6 s.
- **Cause:** In `ParentSelector::draw_sender_probe`, the Nth rack of a stripe's order probes the sender with a probability of 3/N in each search, and searches back off to 1.6 s. Each stripe draws separately, even after another binding of the member has reached the sender.
- **Fix:** A stalled member that the sender has lately answered probes it in every stripe. A rack whose reports have no path probes the sender too, the Nth with a probability that doubles from 8/N to 64/N, because it may not know that it stalls. With 64/N at once, a failover of 5,000 members sent the sender 625 packets/s. A starved member then stays at the sender for 10 s: without that, it returned to predecessors that it supplied itself. With 60 racks of six, three simulated seeds stall for 8.1 to 8.8 s, against 21 s to over 32 s before.
- **Cost:** In those runs, the sender's peak over one second is 269 to 283 packets/s, against 137 to 204 while the fleet stood still. The sender uploads a stripe twice for up to 10 s after a stall.
- **Test:** `tests/process/test_partial_partitions.py::test_fleet_continues_through_the_only_rack_that_reaches_the_sender` was an expected failure, and now passes. `SingleReachableRack` of `sim_test` has 240 members and limits the sender's packet rate.
