# A rack of roots that sends but does not receive stops the fleet until `--eject-after`

- **Status:** fixed
- **Found by:** the fleet tester, a model
- **Symptom:** With inbound packets dropped on 6 of 16 members, the other ten stood still for 59 s.
- **Cause:** Those roots kept renewing their requests with a constant flow limit, and the sender follows its children's median.
- **Fix:** A binding is no longer live once its requests have echoed no new timestamp for 2 s. It then neither limits the sender nor occupies an adoption slot.
- **Cost:** None
- **Test:** `RackFault.RootsThatSendButDoNotReceiveStallNoOtherRack` in `tests/unit/sim/rack_fault_test.cpp`. The reproduction with real processes passed three times.
