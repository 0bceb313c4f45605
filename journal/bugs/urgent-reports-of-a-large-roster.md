# While a very large roster joins, each of the sender's children sends up to 100 small reports per second

- **Status:** fixed
- **Found by:** a simulator test
- **Symptom:** With 30,000 members on 50 Mbit/s links, the sender received 201 packets in one second.
- **Cause:** Every registration makes a report urgent, and such a roster joins for seconds.
- **Fix:** With more than 10,000 members, the sender's children leave 30 ms between reports. The peak is 163 packets.
- **Cost:** With such a roster, an urgent report reaches the sender up to 20 ms later.
- **Test:** `Scenario.LargeRosterOnSlowLinksDoesNotOverloadTheSender` of `sim_test`, unchanged. `LargeFleet.*` was not
  rerun.
