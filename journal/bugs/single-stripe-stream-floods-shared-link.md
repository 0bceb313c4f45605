# With `--stripes 1`, a stream crosses a narrow site link up to three times, which slows all members

- **Status:** fixed
- **Found by:** the tree fixer, a model, in the simulator
- **Symptom:** Six members behind a link of 12 Mbit/s fetched 1.5 to 3.3 copies of a stream of 30 Mbit/s. Nobody is ejected.
- **Cause:** Streams run no [trial of a parent outside the site](single-stripe-floods-shared-link.md), because a stream's buffer keeps a member from passing a slow entry.
- **Fix:** A slow importer [resigns](../slow-suppliers.md), so one copy crosses the link. Before that: An earlier form of the trial ejected the child of a slow head in a stream. The plan is to let only one member of a site try at a time, which needs a field in the heartbeat.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_single_stripe_stream_crosses_a_narrow_site_link_once`.
