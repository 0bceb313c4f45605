# One rack that cannot reach the sender stops the whole fleet, without a verdict

- **Status:** fixed
- **Found by:** the stress tester, a model
- **Symptom:** After a rack with a root lost its path to the sender, but not to other racks, no member stored another byte. Nobody was ejected, and `send` never exited.
- **Cause:** The rack's members still answered as predecessors, so nobody outside it asked the sender for their stripes.
- **Fix:** Other racks [probe the sender](stalled-rack-hangs-large-fleet.md). That alone ended the hang but halved the rate, because they kept returning to their planned parents. A head that sees the sender run but gets no answer from it therefore sets `HeadState::is_partitioned`. Its children leave it, and it keeps a later member as its parent.
- **Cost:** One appended wire field. At 5,000 simulated members, the sender's peak over one second is 252 packets/s both before and after the fix. The longest stall is 3.0 s, and had no end before. The run is `treecast-sim run --receivers 5000 --sites 3 --size 30MB --max-rate 20mbit --mtu 9000 --run-size 256kB --coalesce 2ms --data-path relay --time-limit 20s --fault 3s:block-from-sender:root-rack=0 3s:block-to-sender:root-rack=0`.
- **Test:** `LargeFleet.RackWithoutAPathToTheSenderStallsNoOtherRack` in `tests/unit/sim/rack_fault_test.cpp`, with 5,000 members and two stripes, and `RackFault.PartitionFromTheSenderStallsNoOtherRack`. The reproduction with real processes passed three times.
