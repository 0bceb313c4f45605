# The partition scenarios of the fault runner fail on a busy machine, because members that they expect to be ejected are delivered

- **Status:** fixed
- **Found by:** a benchmark run on 8 vCPUs
- **Symptom:** By relay, `head-inbound-partition` and `head-outbound-partition` found seven or eight members of the partitioned rack delivered, with correct copies.
- **Cause:** The scenario reloaded the fan-out daemon once for each of the rack's 31 hosts. On 8 CPUs that took 9.3 s, in which the sender sent 30 of the remaining 51 MB. On a slower run the last hosts can complete before their partition, and are rightly delivered. The failure itself did not repeat.
- **Fix:** One reload partitions the whole rack, in 0.3 to 1.6 s. The expected ejections are unchanged.
- **Cost:** None
- **Test:** Both scenarios ran once at full size, by relay on 8 CPUs, and ejected the 34 expected members. On a heavily loaded machine, the outbound one had a stall of 11.7 s.
