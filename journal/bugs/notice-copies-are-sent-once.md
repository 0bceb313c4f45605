# An ejected member gets no notice if its neighbours are restarting at the verdict

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** The last awaited member of a push is ejected while the others restart, as after a power loss. They return and store the
  verdict, and `send` exits with 3. The ejected member later catches up, but its `status` never shows the ejection.
- **Cause:** `NoticeSender::send_notice` sends the neighbours' copies only at the ejection and at the verdict, which here coincide. Nobody
  acknowledges a copy, so a lost one is not repeated, even while the sender waits for a majority to store the verdict.
- **Fix:** A member acknowledges the sender's copy of another member's notice. After the verdict, the sender repeats the copies every 200 ms
  until one is acknowledged, to the neighbours and to four random members, because all neighbours may stay down. It waits for that for up to
  3 s after a majority has stored the verdict. Ejections in the desired-state record would have enlarged it by one notice for each ejected
  member.
- **Cost:** One more message for each copy. `send` exits up to 3 s later if no member acknowledges one.
- **Test:** `tests/process/test_notice_during_restart.py`, with neighbours that restart and with neighbours that stay down.
