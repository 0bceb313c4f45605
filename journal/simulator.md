# Simulator

## Problem

A push of 40 GB to 5,000 receivers is 1.4e11 packet deliveries, so a run of packets has to be one event. The rate
controller, however, reads queueing delay from arrival times, and must not see a run's own transmission time as a queue.

## Timing of a run

| Option | Outcome |
| --- | --- |
| Deliver at the last packet's arrival and correct the timestamp | Not built. Unicast timestamps are sequence numbers, and each link would add a run's time again |
| Deliver at the first packet's arrival, and keep the link busy for the whole run | Chosen. Timestamps stay exact; data is early by at most one run's transmission time |

## Threads

Racks are divided among threads, which synchronize every quarter of the round trip between racks. For 100 MB to 1,000
receivers at 0.1% loss (15.7 million events), one thread took 95 s and eight took 52 s: one run each, on 32 cores at a
load average of 69, where a descheduled thread holds up the rest. With 500 receivers, range set lookups took 20% of the
time and the event queue 9%.

## Ground truth

A replica's own status cannot reveal a missing sync. The checker instead copies the disk without its unsynced state,
opens the copy as a restart would, and compares the frames with the signed ones. It does so only when a claim exceeds
what it has already found. 2,500 seeds took 237 s of CPU time.

This found a directory that was created, failed its sync, and was never synced again, because the retry saw that it
existed. The receiver then claimed a publication of which nothing would survive a power loss.

A wrong guess: the first source files were synced without their attributes. A power cut then changed their modification
times, and the sender rightly refused to resume.
