# During a key rotation, members answer under the other key, so `revoke` ejects them or fails

- **Status:** fixed
- **Found by:** the recovery tester, a model
- **Symptom:** The sender logged "wrong key" for healthy members.
- **Cause:** A message outside a transfer took the key of the latest datagram of any peer.
- **Fix:** It takes the key that its recipient has used in the last 10 s.
- **Cost:** None
- **Test:** `tests/process/test_key_rotation.py::test_members_answer_under_the_key_of_the_request`, which fails on 0.3.0. The
  tester's reproduction passed three times, and its control once.
