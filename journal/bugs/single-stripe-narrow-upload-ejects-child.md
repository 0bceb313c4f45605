# With `--stripes 1`, `--min-rate` can eject a healthy member of a rack whose entry has a narrow upload

- **Status:** fixed
- **Found by:** the tree fixer, a model, in the simulator
- **Symptom:** By relay, the entry's upload was limited to 1 Mbit/s under a floor of 4 Mbit/s. Three of 14 seeds ejected another member of its rack.
- **Cause:** The entry is nearest and ahead, so members return to it whenever its hold-down ends. One of them changed its parent every 2 s and never caught up, which looks like a narrow link of its own.
- **Fix:** With the pull engine, a member [leaves a slow supplier](../slow-suppliers.md) before it reports a violation. Before that: [Requiring evidence from the rack](single-stripe-ejects-behind-shared-link.md) did not change the count of seeds, because other members of the rack are ahead.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_single_stripe_ejects_no_child_of_an_entry_with_a_narrow_upload`.
