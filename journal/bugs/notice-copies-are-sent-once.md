# An ejected member gets no notice if its neighbours are restarting at the verdict

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** The last awaited member of a push is ejected while the others restart, as after a power loss. They return and store the
  verdict, and `send` exits with 3. The ejected member later catches up, but its `status` never shows the ejection.
- **Cause:** `NoticeSender::send_notice` sends the neighbours' copies only at the ejection and at the verdict, which here coincide. Nobody
  acknowledges a copy, so a lost one is not repeated, even while the sender waits for a majority to store the verdict.
- **Fix:** After the verdict, the sender repeats the copies every 200 ms. Each time it also sends one to a random member that is not
  ejected, because all neighbours may stay down, and stops when that member acknowledges it. It waits for that for up to 3 s after a
  majority has stored the verdict. In a first attempt every neighbour acknowledged its copy, which could have brought the sender 3,200
  packets a second after a mass ejection.
- **Cost:** One acknowledgment for each ejected member that is silent at the verdict. `send` exits up to 3 s later if none arrives.
- **Test:** `tests/process/test_notice_during_restart.py`, with neighbours that restart and with neighbours that stay down.
