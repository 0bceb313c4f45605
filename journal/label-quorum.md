# One content per label

Release 0.1.0 asked only the members that happened to be running ([label-conflicts.md](label-conflicts.md)). Two operators with
separate state could each publish their own `v1` on a different part of the fleet, and a harmless `cp -r` of the source closed
every gate of `v1`. One member's unsigned report could also cancel a push. All three were reproduced with the real binary.

## Options

| Option | Finding |
| --- | --- |
| Single-decree Paxos, with the generation as the ballot | Senders with separate state choose equal generations: both retry at the refused generation plus one. With equal ballots, a member that counted for X can be overwritten by Y, and both commit. It needs a tie-break and a durable promise before the first answer |
| Paxos's rule for a value found in phase 1 | A sender cannot adopt it, because it lacks that content. It can only fail, so overwriting an accepted value never helps |
| Write-once votes in one round | Safe, but every push that reaches only a minority binds those members for good |
| Write-once votes after a read-only round (chosen) | Safety is only the intersection of two majorities, and depends on no generation. The first round writes nothing, so a member with a full disk answers it |

The cost of write-once votes is that three concurrent senders could split a label so that none has a majority. The label is then
unusable, and nothing is wrong. With two, one of them has a majority once every member has voted.

The first version proposed as soon as the last byte was hashed. The sender reads 16 MiB ahead, so a slow 8 MB push that was killed
after one second had already used up its label. The proposal now waits until about 2 s of data remain.

## Lost disks

A restored disk looks like a member that was absent, so no rule at the member can find it. Only a holder can tell, and one signed
commit therefore outweighs any number of free members. The question is how long to wait for holders.

| Wait | Against |
| --- | --- |
| None | Empty disks answer first, because they have nothing to re-verify |
| Until absent members are ejected | One dead server would keep every gate of a small push closed for 60 s |
| That, but only for voters without history of the dataset | The same for every first push, and it misses restored disks |
| 5 s after a majority has answered (chosen) | A push shorter than that opens its gates up to 5 s later if a member is absent. Its verdict waits for the ejection anyway |

## Labels without a signature

Release 0.1.0 kept no signed binding, and after a key rotation the sender cannot verify old ones. A vote therefore names a
checksum with or without evidence. The first sketch let such holders refuse only in the second round. A new member would then have
accepted the wrong proposal, and that signed proposal would have blocked the right content for ever. Counting them as
opponents in the first round prevents the proposal.

## Cost

`python3 -m bench.compare CASE --tools treecast-multicast`, with an explicit label, on 32 vCPUs (AMD EPYC) and tmpfs, alternating the
two commits. The slowest runs coincided with other load on the host. On a disk, each of the two rounds adds a record's two syncs.

| Case | Runs | Before (3371f99), median and range | With the quorum (37a582d) |
| --- | --- | --- | --- |
| `8x1gbit-loss1` | 3 | 21.73 s (21.71 to 23.69) | 21.73 s (21.71 to 21.76) |
| `1kb-to-300` | 9 | 0.293 s (0.263 to 0.910) | 0.287 s (0.271 to 0.776) |

In `1kb-to-300`, members send 19% more bytes, for the two further rounds of offers.

## Checking the fault finder

| Defect put into the production code | Result |
| --- | --- |
| A quarter of the roster counts as a majority | `commit` fails in 98 of 600 seeds |
| Members overwrite their vote, and the sender ignores other bindings | `label` fails in 70 of 400 seeds, of which 100 have rival senders |
