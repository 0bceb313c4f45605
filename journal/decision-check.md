# An independent check of the operator's decisions

A model that had not written the record ran the tests of the known faults of 3522a35 against that release, read why each failed, and then
used the new binary as an operator would. A passing test says little until it has failed for the right reason.

## Tests that proved less than they claimed

| Test | Problem | Now |
| --- | --- | --- |
| Take-over with a small roster | On 3522a35 it timed out on an open stdin, and never showed the rewritten bytes | It writes them, and 3522a35 exits with 0 |
| Stored names after an upgrade | Equality had become a subset | Every name of each release |
| Stored versions after an upgrade | Wrong contents were excused if the gate closed soon afterwards | A job holds the version during the hashing |
| Reused labels, four tests | They expected closed gates on wiped members, which now refetch the original version. One failed under load | Each open gate must have the original bytes |
| Hung-up terminal | It inherited an ignored SIGHUP from `nohup` | It resets the signal |
| Slurm features | It passes with the old binary, because the fix is in the example | Unchanged. The old script fails it at `revoke` if only `send` writes events |

## Faults in the product

| Fault | Cause | Fix |
| --- | --- | --- |
| A consumer of abandoned bytes resumed with exit code 0 once a later stream had begun | Take-overs were read from the current announcement | The disk's stream history keeps them |
| `rollback` failed, or ejected holders, on disks with 700 ms syncs. 3522a35 does too | The sender has no data, so four searches in 1.3 s meant `data_expired`, while every holder was still opening its copy | A member that reads its disk reports no expiry. The sender acts on one only 10 s after every other member has published or given up |
| A stream resumed with 2 of its 5 members was delivered without `--force-roster` | Only new, large input waited for the roster change | The sender finishes the change before it announces the stream |
| The gate of a rebound label opened one sync before `current` existed | Replacing a contradicted copy skipped `.next` | It uses `.next` too |

The second showed as one failure of an upgrade test at a load average of 80. A grace period from the start of the run would have been
shorter to write, but a wiped member would again be ejected beside holders that take longer. The price is that a rollback which nobody can
serve fails after about 12 s instead of 2.

## What held

38 random sequences of 16 commands on five real receivers matched a small model of every `current` link and gate. They mixed
`send`, `--only`, `rollback`, `revoke` and `retire` from two state directories with killed and wiped members. So did the bytes of 26 runs of four
changing versions, and of 12 streams with take-overs, a new base and `--stream-retention`, under loss, kills and pauses.
