# A replayed datagram lets a member with an empty disk publish a stale version

- **Status:** fixed
- **Found by:** a reader of the documentation, a model
- **Symptom:** A wiped member fetched v1 from a host that had missed v2. The only other member was down, and a recording of its earlier
  datagrams was replayed from its address. The wiped member made v1 current.
- **Cause:** An old announcement alone publishes nothing, because the member first reads its neighbours' records. But `RecordRefresh`
  counted any `StateOffer` as an answer, however old.
- **Fix:** A refresh puts a random token in its requests, and counts only the offers that repeat it.
- **Cost:** `StateOffer` has a new field.
- **Test:** `tests/process/test_replayed_offers.py`, which fails without the fix.
