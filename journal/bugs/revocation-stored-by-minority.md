# `revoke` succeeds although a majority could not store the revocation, so the label can be sent again

- **Status:** fixed
- **Found by:** the history tester, a model
- **Symptom:** Syncs fail on half of the roster, including its first name. `revoke` ejects those members as `storage_error` and exits with 3.
  They restart while the others are absent. A `send` of the revoked label from another state directory then exits with 3, and their gates
  open on it. Once the others return, the fleet's version is a revoked one, and the members that published it have no `current`.
- **Cause:** `WithdrawalSession::update_members` declares the delivery once no member is awaited and the ejections fit `--max-ejected`. It
  does not require a majority of durable votes, as the verdict of a push does. The proposal need not be durable either.
- **Fix:** `revoke` and `retire` succeed only once a majority has stored the entry. Otherwise they exit with 1, and say that it still takes effect.
- **Cost:** If half of the roster is ejected, they exit with 1 instead of 3, and must be repeated.
- **Test:** `tests/process/test_revocation_majority.py::test_revoked_label_is_not_sent_again_to_a_majority_whose_syncs_had_failed`, which was an
  expected failure.
