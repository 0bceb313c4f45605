# An ejected member gets no notice if its neighbours are restarting at the verdict

- **Status:** open
- **Found by:** the history tester, a model
- **Symptom:** The last awaited member of a push is ejected while the others restart, as after a power loss. They return and store the
  verdict, and `send` exits with 3. The ejected member later catches up, but its `status` never shows the ejection.
- **Cause:** `NoticeSender::send_notice` sends the neighbours' copies only at the ejection and at the verdict, which here coincide. Nobody
  acknowledges a copy, so a lost one is not repeated, even while the sender waits for a majority to store the verdict.
- **Fix:** Not tried yet. Put a push's ejections in the desired-state record, as `revoke` does, or repeat the copies until a neighbour has
  stored one.
- **Cost:** None
- **Test:** `tests/process/test_notice_during_restart.py::test_member_gets_a_notice_that_was_sent_while_its_neighbours_restarted`. Its case
  without the restart passes.
