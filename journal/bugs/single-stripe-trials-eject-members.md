# With `--stripes 1`, `--min-rate` can still eject healthy members behind a narrow site link in a stream, or in a push with multicast

- **Status:** open
- **Found by:** the rate fixer, a model
- **Symptom:** In the simulator, six members were behind a link of 12 Mbit/s, and the floor was 8 Mbit/s. A stream of 30 Mbit/s by relay sent 2.6 and 3.6 copies across
  the link, with 17 and 22 ejections. A push with multicast ejected four members in one of two seeds.
- **Cause:** These cases remain of [the flood](single-stripe-floods-shared-link.md). Streams and back-fill run no trial of a parent outside the site, because a stream's buffer
  keeps a member from passing a slow entry. Members that try at the same time share the link, and each counts as slow by its own fault meanwhile.
- **Fix:** An earlier form of the trial ejected the child of a slow head in a stream. For pushes, comparing with the highest rate of the previous stay in the site, and counting
  any return as a failed trial, each removed some cases, and were kept. The plan is to let only one member of a site try at a time, which needs a field in the heartbeat.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_single_stripe_stream_ejects_nobody_behind_a_narrow_site_link`
