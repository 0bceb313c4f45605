# Holding `--max-site-rate` during back-fill

## Problem

The child capped each binding from another site at one stripe's share. Nothing bounded the number of such bindings. With a cap of
100 Mbit/s, the simulator's highest rate over one second reached 249 Mbit/s. The cases: 200 MB, three data paths, and a site or a rack that
starts late, restarts or pauses (`links.site_input_peak_mbit`). There were three causes.

1. Members left a predecessor in their site because it lacked the same bytes as they did, and each took a whole share.
2. Repairs, and the bindings of lagging members, took a whole share although the group already filled the cap.
3. The share counted payload and the cap counts IP packets. Back-fill also subtracted the sender's rate, although a live cursor that is
   catching up takes more than that.

## Changes

| Change, cumulative | Highest peak by multicast | With gateways | By relay |
| --- | --- | --- | --- |
| None | 220 | 198 | 249 |
| No parent in another site while a predecessor in the site answers, except after a stall of 3.6 s; shares leave room for the live data | 105 | 141 | 195 |
| Back-fill subtracts the live cursor's measured goodput | under 106 | 115 | 229 |
| No exception after a stall, but none for a predecessor in its hold-down | under 106; 138 on another roster | 115 | 137 |
| Only the hold-down of a faulty predecessor counts | under 106 | 115 | 142 |

The exception failed by relay: a lagging member blocks the live data of its subtree, whose members then all crossed at once.
The rule applies only under a cap. Its price: a relayed site that starts 8 s late needs 26 to 33 s, against 26 s at up to 2.5 times the cap.

## Not built

- A pacer for each site at the parent is exact only if all members of a site select the same parent.
- A budget from the sender arrives a second late, and not at all after the verdict.

## Returning entries

When a stripe's planned entry returned, it crossed the site's link at once, and its replacement noticed only at its next search, up to 2.4 s later.
Under a cap, a replacement now searches every 100 ms, and probes the planned entry each time. In 18 simulated runs by relay (32 members, six faults, three rosters), the highest peak fell from
146 to 127 Mbit/s, and the runs above 115 from eight to one. Without the extra probes, three more runs were near 110.
In the run with 127 Mbit/s, the replacement of two stripes still moves 1.7 and 2.5 s after the return, so ten stripes' shares cross the link. Why it waits is not established.
