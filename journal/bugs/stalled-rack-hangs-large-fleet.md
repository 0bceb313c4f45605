# One rack with hung disks, or without a stream reader, stops every member

- **Status:** fixed
- **Found by:** the stress tester, a model
- **Symptom:** With a roster of 800 or more, the rack was ejected, and all other members then stood at one offset for good. The simulator showed the same with 16 members if that rack held most roots.
- **Cause:** A stalled member probed the sender only if no predecessor answered, and the stalled rack kept answering. The sender also stayed within the median receive window of its own children, which one rack can hold.
- **Fix:** The first hosts, racks and sites of a stripe's order probe the sender whatever their predecessors answer, the Nth with a probability of 3/N (`ParentSelector::draw_sender_probe`). So does a member whose predecessors are mostly silent. The sender adopts them [beyond its limit](adoption-limit-ejects-healthy-sites.md), and its flow control leaves out roots that half of the members have passed. Its rate control likewise leaves out roots that stay far slower than the other members.
- **Cost:** More probes and adopted children during a stall. At 5,000 simulated members, the sender's peak over one second is 252 packets/s both before and after the fix, as without a fault. The healthy members now finish in 13.3 s, and stood still before. The run is `treecast-sim run --receivers 5000 --sites 3 --size 30MB --max-rate 20mbit --mtu 9000 --run-size 256kB --coalesce 2ms --data-path relay --time-limit 20s --fault 3s:disk-rate:root-rack=0:1kbit`.
- **Test:** `LargeFleet.RackWithHungDisksStallsNoOtherRack` in `tests/unit/sim/rack_fault_test.cpp`, with 5,000 members and two stripes, and `RackFault.RootsWithHungDisksStallNoOtherRack`. The reproduction with real processes passed three times.
