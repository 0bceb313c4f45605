# If only one of many racks reaches the sender, every member stalls for well over 10 s

- **Status:** open
- **Found by:** the third fleet tester, a model
- **Symptom:** By relay, the sender lost its path to 39 of 40 racks, which still reached each other. All 80 members stored nothing for 44 s. With 5 of 25 racks reachable, the stall was 6 s.
- **Cause:** In `ParentSelector::draw_sender_probe`, the Nth rack of a stripe's order probes the sender with a probability of 3/N in each search, and searches back off to 1.6 s. Each stripe draws separately, even after another binding of the member has reached the sender.
- **Fix:** Not tried yet. A starved member that has the sender as a live parent of any binding should probe it in every stripe, and the probability should rise with the stall time.
- **Cost:** None
- **Test:** `tests/process/test_partial_partitions.py::test_fleet_continues_through_the_only_rack_that_reaches_the_sender`, an expected failure that is not strict, because the probes are random. It passes without the partition.
