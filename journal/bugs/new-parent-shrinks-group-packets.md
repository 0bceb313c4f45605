# With `--stripes 1`, a member's change of parent shrinks the group's packets to 1,500 bytes for everybody

- **Status:** fixed
- **Found by:** the lead, a model
- **Symptom:** In the simulator, with 9,000-byte packets, the group's payload fell to 1,428 bytes when a head failed and its orphan's first
  probes were lost. An earlier change of the test's workload had hidden this case.
- **Cause:** A member took unfinished probes into account whenever none of its bindings had finished probing. That rule is meant for the
  start of a push, but with one stripe it also holds after each change of parent.
- **Fix:** The member keeps the latest finished result until a binding has another. Unfinished probes count only before the first result.
  A result also
  counted as finished one reply too early, because the reply before a binding's confirmation carries no probes. Shown in the simulator only.
- **Cost:** None
- **Test:** `RateControl.UnfinishedProbesOfANewParentDoNotShrinkTheGroupsPackets`, which has both its earlier and its later workload, with 8
  stripes and with 1.
