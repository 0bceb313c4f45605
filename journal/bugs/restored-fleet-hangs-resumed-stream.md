# A resumed stream hangs if every member was restored from a snapshot that ends before the sender's release point

- **Status:** fixed
- **Found by:** the upgrade tester, a model
- **Symptom:** The resumed sender sent nothing, and showed "limited by slow parents" until the runs ended after up to 100 s. No member joined
  late. It showed with 1 and 3 members under the default `--max-ejected`, and with 12 under `5%,1`. With 2 and with 5 to 12 members under the
  default, members were ejected as `data_expired` and the stream continued. Wiped members join late, as do restored ones while the sender keeps
  running. Release 0.3.0 hangs too.
- **Cause:** `Transmitter::update_flow_limit` takes the median root's flow limit, which is below the release point, so
  `sent_end` stays at that point. `SenderSession::answer_extent_query` then offers an empty range, which `LateJoiner::select_supplier` cannot join.
- **Fix:** If the flow limit is at or below the release point, the sender raises it to 2 MiB above that point, which exceeds any frame.
- **Cost:** None
- **Test:** `tests/process/test_restored_fleet.py::test_restored_members_join_a_resumed_stream_late` fails without the fix, and passed ten times.
