# A failed `retire` deletes a version that another host, whose clock is behind, has delivered since

- **Status:** fixed
- **Found by:** the fault finder, a model, in seed 11002639
- **Symptom:** `retire` lost the members just as it wrote its entry, and failed. A `send` from another host was delivered. The first host's
  next command spread the retirement, and every member deleted that version.
- **Cause:** The retirement had the higher generation, and only its sender had it. A push raises its generation above those that a majority
  knows, and no majority knew this one. The same holds if only a minority has stored the retirement.
- **Fix:** As in the first phase of Paxos, `retire` gives a majority its generation before it writes the retirement. It uses the proposal of
  `revoke`, with an empty label. A push treats a higher proposal like a higher retirement. `retire` waits for the proposal to be durable, but
  only for 2 s, because it may be what frees the members' disks.
- **Cost:** One more write on the members for each `retire`, or 2 s if most of them cannot write. The record keeps the proposal. A running push
  fails on the proposal, even if the `retire` then loses its majority and changes nothing.
- **Test:** `tests/process/test_failed_retirement_order.py::test_push_outranks_a_failed_retirement_that_is_ahead_of_its_clock`. It stops `retire`
  at each of its first five records, and the first two cases fail without the fix.
