# After a site link was congested, members fetch up to two copies across it

- **Status:** open
- **Found by:** a model that measured the real system; shown again by the stress tester, a model
- **Symptom:** At a forced rate, a link to 40 members that halved for 10 s was offered 1.4 to 2 copies.
- **Cause:** Members that catch up leave their parents in the site for parents outside it, and each such binding carries another copy of its stripe.
- **Fix:** One variant was [built and not adopted](../link-floods.md). Two more failed:
  - A member that already receives at nearly `--max-rate` may not leave its site for an unfit parent or a slow path. Three simulated seeds fell from 1.27-1.44 to 1.16-1.33 times
    the size in wire bytes, against a goal of 1.17. Real runs offered 2.1 and 2.7 copies, against 1.4 and 2.4 beside them without the change, on a loaded machine.
  - A head stops calling itself slow once it gains on the sender. That changed nothing.

  The [trial of a single stripe](single-stripe-floods-shared-link.md) was not extended to this case: the link has recovered when the members move, so a move does gain rate.
  A simulated site of 150 that returned after an outage of 10 s was offered 9 copies over an unlimited link. The plan is to let only a stripe's entry cross the link while its site catches up.
- **Cost:** None
- **Test:** `tests/process/test_simulated_congestion.py::test_one_copy_is_offered_to_a_site_link_that_halves`. The simulator shows a milder form: about 1.15 copies, against the goal of 1.1, and 1.01 without the fault.
