# Gating Slurm jobs on a version

A job that needs version V must not start on a node without V. It should be possible to submit it before the push, and
5,000 nodes must not each call `scontrol`. The observations are from Slurm 22.05 with two or three nodes.

| Option | Result |
| --- | --- |
| `treecast wait` in the Prolog | Not tried. The job is allocated first, and a failed Prolog drains the node |
| Drain all nodes, resume each as it publishes | Not tried. It also stops jobs that need no dataset, or an older version |
| A partition per version, which grows | Jobs queue on an empty partition and start by themselves, so this looked best at first. But `scontrol reconfigure` deleted the partition, and both its running and its pending job ended as `NODE_FAIL` |
| A feature per version, with `sbatch --constraint` | `sbatch` rejects the job while no node has the feature, even if it is among `AvailableFeatures` |
| A feature per version, with held jobs | Chosen. `scontrol reconfigure` clears the features too, but running jobs continue and pending jobs stay pending |

A wrong guess: a released job with too few matching nodes would start when more nodes got the feature. It stays in
`BadConstraints` until another `scontrol release`, so the script releases such jobs after each batch that adds nodes.

Because a reconfiguration clears the features, the script is a resident process that compares the events with `sinfo`,
and not a filter on one send's events. Late nodes are found by repeating the send, which keeps all `scontrol` calls and
Slurm privileges on one host; an `on-complete` hook would need those privileges on every node.

## Adding the feature to a job's constraint

The first version wrote `(C)&F` for the constraint C and the version's feature F. A job with `[rack1|rack2]` then ran across both
racks, and jobs with `gpu*1` or `(a|b)&c` stayed held. Twenty constraints were tried with `sbatch --test-only` on six nodes:

| Form | Result |
| --- | --- |
| `F&C` | Wrong for `a\|b&c`: Slurm evaluates from left to right, so the OR brings back nodes without F |
| `C&F` | Chosen. Right for AND, OR, one level of parentheses and `[a\|b]`. Commas must become `&` first. `[(a&c)\|(b&c)]&F` spanned both racks |
| Either, with a count | `--test-only` chose a node without F every time |

`submit_job.sh` therefore accepts the forms that were right, which the tests confirm with real jobs, and refuses all others.

## From events to the inventory

The script first replayed the sender's `--events` file through a model of clean-up. After `rollback` and `revoke`, the features named
the revoked version and lacked the restored one: the packaged configuration set `events` only for `send`.

| Option | Result |
| --- | --- |
| Set `events` for every command, and refine the model | Not built. It still misses another state directory, a catch-up after the verdict, a wiped disk, damage, and versions that a job or a canary keeps |
| Poll `treecast inventory`, which tests each gate as `wait` does | Chosen. It needs no model, no `--keep-versions` and no repeated send for late nodes. The cost is a copy of `receiver.key` for Slurm's user, and one `stat` per file on each node per poll, so the interval rose from 10 to 30 s |
