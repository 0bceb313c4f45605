# Scaling in the simulator

All figures are simulated, one seed each.

## The sweep's parameters

| Option | Outcome |
| --- | --- |
| 100 Mbit/s, `--eject-after 4s`, runs of 256 KiB | Striped verdicts at 1.13, 1.17 and 1.49 T1 for 50, 500 and 5,000 receivers; classic at 4.35, 12.68 and 2.29. The push to 50,000 failed: its start-up takes longer than 4 s |
| The same with the default run size | 20% more CPU time at 300 receivers. The classic tree's last of 50 receivers took 9.1 s instead of 38.5 s, so large runs distort the comparison |
| 400 Mbit/s, `--eject-after 8s`, the default run size | Chosen. Near the rate that 40 GB in 15 minutes needs. The verdict waits for the ejection, so the plot shows the survivors |

A wrong guess: that CPU time grows with the event count. An event took 1.2 µs with 300 receivers and 3 to 7 µs with
1,300, on a busy machine. The sweep's striped run has 46 million events at 5,000 receivers.

## Start-up implosion

The roster of 50,000 members has 1.35 MB, and a member fetches it from the first node that offers it the transfer.
Receivers made 10 offers per second outside the plan and the sender 30, which is 108 and 325 Mbit/s of rosters. The
table has the sender's peak in the first 8.5 s on 100 Mbit/s links. Each row adds to the one before, and all but the
first have a root head killed at 4 s.

| Change | Packets/s | Remark |
| --- | --- | --- |
| None | 1,576 | Still rising. The send rate stayed below 6 Mbit/s after 3.5 s |
| Space these offers by the roster's transmission time, and add four such times to the join timeout | 1,312 | The send rate reached 155 Mbit/s. The two were not measured separately |
| Only a random share of the members whose parent has never answered probe the sender | 387 | Chosen. The share doubles with each failed search |

Rejected:

- The same share for every orphan gave 108 packets/s, but the sender lacked feedback for 2.5 s longer after the root's
  failure, and a quarter as many members had been reached.
- Delaying the offers to a silent child's children changed nothing, on either tree.

The roster still travels store-and-forward, by unicast. At 100 Mbit/s, only 8,000 of 50,000 members had an offer after 8.5 s.

## The classic tree after a root failure

With 500 receivers on 100 Mbit/s links and runs of 256 KiB, members left the group 518 times and caught up through heads
with 32 children. The busiest head sent 22 times the data, and the push took 101 s. With the default run size, no
receiver had finished after 40 s. This is not fixed; striped trees, the default, took 9.4 s.

## 40 GB to 5,000 receivers

One run at 94d48ad, with 1 Gbit/s links, 1 MB runs and 0.1% loss. Two heads were killed, one was paused, and a rack was down from
120 s to 140 s. It was stopped after 465 simulated seconds and 76 minutes on a busy machine, without a verdict.

The sender had sent everything by 375 s. But the lowest confirmed offset stayed at 10.3 GB from 165 s to 340 s, and had reached only
13.1 GB at the end, so at least one member, probably of the restarted rack, hardly caught up. The cause is unknown. A 20 s rack outage
with 150 receivers and 4 GB does not reproduce it, at that commit or at 92f7abe: the rack finishes at 64 and 72 s, and 1.6 copies
enter its site.
