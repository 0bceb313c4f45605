# A starved host in the simulator

## Problem

In the lab, 0.4.0's verdict waited for one machine with half of its CPU time stolen, at 2.9 to over 3.8 times the probe's time.
The simulator charged 10 us for a turn of the event loop and reported no CPU time, so it could not judge an engine that is meant to
cost less at low rates.

## What a wake-up costs

0.4.0 relayed to 12 receivers on loopback, with an MTU of 9,000, on 12 cores of a busy machine; one run for each rate.
The figures are one receiver's, from `schedstat`.

| Mbit/s | Loop: wake-ups/GB | Loop: s/GB | Workers: s/GB | Real total | Simulated total |
| --- | --- | --- | --- | --- | --- |
| 20 | 248,000 | 33.1 | 3.7 | 36.7 | 30.5 |
| 80 | 61,400 | 9.7 | 1.7 | 11.5 | 10.1 |
| 250 | 21,100 | 4.2 | 1.1 | 5.3 | 5.6 |
| 800 | 6,600 | 2.2 | 0.9 | 3.1 | 3.2 |

The loop wakes about 620 times a second at every rate, and costs about 1.3 s/GB plus 130 us for each wake-up. The simulated column has the
default costs per byte and packet, 0.7 s/GB and 150 us a frame for storage, the runtime's coalescing delay of 1.5 ms, and 160 us a turn. It is a fit
to these four rows. The cases `cpu-at-80mbit` and `cpu-at-800mbit` have the ratio 3.1; real runs give 2.6 to 3.7.

A separate cost for each control message was not added: beside the wake-ups, a regression gave it a negative value. Messages pay the cost per packet.

## The lab's case

`starved-host-relay` and `-group` have nine four-core hosts with ten receivers each, in three sites. All lose 13% of their time in pauses of 4 ms. One loses half
in pauses of 10 ms, and has 40% of the speed, which makes the relay's bound equal the probe's 25 s. They take 34 and 8 CPU seconds. Seed 1, on 0.4.0's engine:

| | Relay: lab | Simulated | Fan-out: lab | Simulated |
| --- | --- | --- | --- | --- |
| Median complete, s | 31 | 26.8 | 35 | **13.6** |
| Last complete, s | 72 | 53.7 | over 95 | 82.1 |
| Longest stall, s | 4.5 | 7.1 | 16.8 | 17.1 |
| A median receiver, s/GB | 3.5 | 3.9 | 2.2 | 2.4 |
| A receiver on the starved host, s/GB | 18 | **7.2** | | 6.5 |

The starved host takes twice its bound on both paths, and by relay it slows the others. The model has neither the daemon's forwarding nor reads from
disk, and it has one slow host where the lab had a spread of speeds; those may explain the fan-out's median.

## What causes it

| Relay, with | Median | Last | Stall |
| --- | --- | --- | --- |
| Both costs | 26.8 | 53.7 | 7.1 |
| Wake-ups at 10 us | 17.4 | 49.8 | 5.4 |
| No cost for growing memory | 15.5 | 40.8 | 1.0 |

- The wrong guess was that wake-ups alone would collapse the host. A saturated host runs each loop less often, with more data for each turn, so its cost per byte
  stayed at 4.4 s/GB, with half of the speed and pauses of 3, 10, 30 or 100 ms.
- The stalls need the page faults of a growing receive window, at 8 s/GB. That value is the guess of [an earlier case](link-floods.md). So the match with the lab does not
  prove the cause, and the lab's 18 s/GB remains unexplained until that machine is profiled.
- An engine's simulated CPU time has 0.4.0's costs per byte and per turn. It shows fewer wake-ups, but not a cheaper data path.
