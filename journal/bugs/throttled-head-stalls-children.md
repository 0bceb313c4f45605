# A throttled head stalls its children for over 10 s in a small push

- **Status:** fixed
- **Found by:** a black-box checker with random faults, run by a model
- **Symptom:** By relay, healthy members of 12 stored nothing of a 2 MB dataset for 10 to 14 s while a head received 1 Mbit/s.
- **Cause:** Each packet from that head restarted the stall timer. The head also counted as level, because the whole log was smaller than the margin of a third of a window. Children therefore stayed, or even returned to it.
- **Fix:** A parent is unfit if it has not reached, within 3 s, an offset that the child's other stripes had reached, at most a frame ahead. Candidates must hold that offset. A first attempt counted this as a stall, which delayed moves out of the site and lengthened the pauses.
- **Cost:** None measured. With all changes to parent selection, `treecast-sim score --seeds 1..120` gives a verdict mean of 1.110 against 1.107, and 3 floods against 4.
- **Test:** `ThrottledHead.StallsNoChildInAPushOfFewFrames` in `tests/unit/sim/rack_fault_test.cpp`. The checker found such stalls in 2 of 6 runs just before the fix, and in none of 5 after it, whose longest stall was 5.8 s.
