# One desired-state record

## Problem

In 3522a35 a dataset's state was the last announcement, and a majority was counted in whichever roster the operator passed. A superseded
sender could undo a rollback, a member that missed a decision never learned it after the next push, and a take-over with a small roster
rewrote confirmed bytes. `tests/process/test_desired_state.py` has the cases; a helper wrote them without seeing this design.

## Options

None of the alternatives below was built. They were rejected by counterexample or by arithmetic.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is signed | The whole record. Members could not merge two records, so a revocation from one state directory and a push from another would lose one | Each entry. Merging is a union with a transitive "replaces" relation, which a randomized test checks |
| Label bindings | All in the record: 140 bytes a night without a bound. None in the record: a roster change would not carry them to the new majority | The latest 64, which every member also copies into its write-once label files |
| How the sender reads and writes | Polling every member: three rounds of 5,000 packets in each push, against a goal of 500 packets/s, and a neighbour table entry for each | Members put a digest in their reports, which heads merge. Only members outside the transfer are polled |
| Acknowledging a write | Equal digests. A member with an entry of a foreign key would never match | The sender fetches each distinct record once, and tests whether it contains its own entries |
| Roster change | One joint entry that names both rosters. A concurrent change with a higher generation would replace it before its author had seen it | Proposals accumulate until a final entry of a higher generation replaces them, and only the highest proposal may become final |
| Whom a retirement reaches | Everyone who hears of it. `retire` with a subset roster, which 0.2.0 allowed, would delete the dataset from the whole fleet | The members of its roster, and others once a later push includes them. A minority roster is refused |
| When a refused sender retries | Whenever it had sent nothing, which a reload made true again | Only if the blocking generation is further ahead than the run is old, and never after a reload |

## Mistakes

- The first version let a member publish a rollback as soon as its own label file had a commit, as 0.2.0 did. The sender waited for its
  majority and failed, but the member had already switched to a revoked version. The independent tests found it. A version now becomes
  current only with the commit of the run that asks for it.
- A proposal now reaches every member, so "other contents after a minority accepted the first" is always a conflict. It used to be
  delivered if every member answered.
- `revoke` first needed no majority. An independent check showed that a minority which had missed a rollback then let it revoke the fleet's
  version. It now reads a majority.
- Only the sender checked for revoked contents. A push to an uninformed minority spread to the members that held the revocation. Members
  now check before they publish, and withdraw such a version when they learn of the revocation.
- A stream that was resumed with another roster announced that roster while it waited for the change. A minority could then confirm the
  stream, and a take-over would fence only that minority. The session now polls the members, and announces afterwards.
- Initializing `DiskReplica::announcement_` in the constructor made the first announcement look like a mere proposal, so it was not stored.
  The full-disk test found it.

## Cost

The record did not shrink the code. It deleted the three directive transfers and the vote tree, but gossip, joint majorities and
standby transfers are new.
