# A narrow link to a rack that holds most of the members can stall the other members for up to 21 s

- **Status:** fixed
- **Found by:** the tree fixer, a model, in the simulator
- **Symptom:** By relay, 12 or 16 members were behind a link of 0.5 or 2 Mbit/s. The four others stalled for over 10 s in 20 of 48 runs.
- **Cause:** The sender follows the lower quartile, which lies in that rack, down to under 1 Mbit/s. The durable offset advances by frames of 1 MiB, and one then takes over 8 s. Behind a long queue, searches also take seconds.
- **Fix:** The [pull engine](../pull-engine.md) does not hold relay to the slow rack's rate. Four further seeds stall for at most 2.3 s. Before that: A floor of 2 Mbit/s for the sender was tried by means of `--min-rate`. Three of 12 runs still reached 10 to 11.2 s, against eight with up to 18.5 s. It was not made the default, because it floods narrower links.
- **Cost:** None
- **Test:** `tests/process/test_simulated_narrow_racks.py::test_narrow_link_of_the_largest_rack_stalls_no_other_rack`.
