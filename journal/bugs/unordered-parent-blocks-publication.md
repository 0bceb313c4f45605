# A push never ends if a member that cannot reach a majority reports through a parent that is later in the tree's order

- **Status:** fixed
- **Found by:** the lead, a model, in a rerun of the reproduction of [the limit on adoptions](adoption-limit-ejects-healthy-sites.md)
- **Symptom:** Remote sites reached only the sender. One or two members stored every byte and stayed in `receiving`, and `send` waited for them
  without end. Once they published, `send` still did not exit within 60 s, because too few members could confirm the verdict directly.
- **Cause:** Earlier fixes caused both: release 0.3.0 passes with sites of two. A member whose parent is out of order does not advertise a path to the sender,
  which prevents loops. It therefore also counted as having no sender, and had to read a majority before it published. After the verdict, members of
  transfers to at most 64 stopped reporting, so only the sender's own polls could confirm it.
- **Fix:** A member also has a sender if the tick has increased 20 times, for at least 2 s and without a gap of 1 s (`TickMonitor`). Stale ticks cannot do that.
  Members of every transfer [keep reporting after the verdict](slow-disk-misses-verdict-reports.md), also through such a parent.
- **Cost:** Such a member may publish up to 2 s later than others.
- **Test:** `tests/process/test_partial_partitions.py::test_push_completes_if_only_the_last_member_of_each_isolated_site_reaches_the_sender`.
