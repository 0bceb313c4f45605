# Where a key's scope is stored and checked

**Problem.** With two teams' keys on the receivers, one team's key overwrote the other's dataset, and `retire` deleted it everywhere in 0.2 s.

## Storage

| Option | Result |
| --- | --- |
| A certificate: a root key signs the scope, and the sender presents it | Rejected. It needs a root key, a second file and revocation, and makes each announcement larger than the smallest packet |
| More fields on today's key line | Rejected. A line that loses its last fields would be a valid key for every name |
| A line with its own label in `receiver.key` | Chosen. The receiver's administrator decides, a damaged line is an error, and 0.4.0 refuses the file instead of ignoring the scope |

Two lines with one key and different scopes are an error, because appending a narrower line would otherwise change nothing.

## Enforcement

Frames, notices, label bindings and release points do not contain the name, so a check of each record type cannot work. The `Verifier` has
the name instead: each slot and each replica gets `with_name()`. A verifier without a name rejects scoped keys, so a forgotten call makes the feature
fail and does not open a hole.

The sender uses an earlier line of its own key file only within that line's scope. Otherwise it would sign that key's forged entries again with a wider key.

## The sender's error

Rejected signatures alone look like a silent fleet: `never_seen` after 60 s. Three checks give the cause:

1. The copy of the scope in `sender.key`, before anything else.
2. One round trip to a sample of the members, for an edited file or a narrowed scope. It ends at the first acceptance, and costs 0.5 s if nobody answers.
   It needs refusals from most of the sample, so one misconfigured host cannot stop a command.
3. A member's refusal of an offer or a vote request, which takes the path of `wrong_name`. This covers fleets that disagree, and a reload during a run.

## Not covered

A scope does not restrict reads. Receivers answer under any of their cluster keys, and reports are not signed by the sender.
