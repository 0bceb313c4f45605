# `--take-over` fails for good if most members have a damaged transfer record

- **Status:** fixed
- **Found by:** the fault finder, a model
- **Symptom:** Each attempt failed with "unable to open the stream", although the spools were intact.
- **Cause:** Only a sender's or a neighbour's offer restored that record, and none comes while the sender is lost.
- **Fix:** A member that cannot open its spool for a query takes the signed announcement from the stream's desired-state record.
- **Cost:** None
- **Test:** `StreamFault.TakeOverFindsAStreamWhoseTransferRecordsAreDamaged` in `tests/unit/sim/stream_fault_test.cpp`, which fails without
  the fix. The bug was shown only in the simulator.
