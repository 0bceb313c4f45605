# A site's input exceeds `--max-site-rate` by half for about two seconds after a rack returns

- **Status:** fixed
- **Found by:** a simulator test
- **Symptom:** The peak over one second was 147 Mbit/s under a cap of 100.
- **Cause:** A returned entry yields its share of the cap only while its replacement probes it. A replacement that had
  moved between two parents outside the site sent no probes during the 2 s hold-down of optional moves.
- **Fix:** During the hold-down, a replacement entry probes its planned parent, and no other node. The peak is
  109 Mbit/s. With seeds 1 and 4 it is 126 to 127 Mbit/s with or without this fix; their cause is not known.
- **Cost:** About ten probes per second and replaced stripe during the hold-down.
- **Test:** `SiteCap.ReplacementEntriesYieldWhenTheirRackReturns` of `sim_test`, unchanged. Its scenario was rerun with
  seeds 1 to 6.
