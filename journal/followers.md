# Followers

## The problem

A cloud node could not join by itself. A row needs the operator, a stable address and datagrams in both directions, and every row votes and delays the verdict.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What a follower fetches with | `Puller` and `PullServer` over a roster of two, with their datagrams tunnelled; or their parts | The parts: `PullClient` serves, and `Credit`, `MissingBytes`, `ReceiveWindow` and the pull records fetch. The rest of `Puller` routes stripes by member index and plan, and a follower has one supplier and neither |
| Storage and decisions | New code; `TransferSlot`; or its parts | `HeldTransfer` and `StateFollower`, without a roster. Most of the slot decides which selection a member belongs to |
| When a dataset's fetch starts | With the push; after the verdict | After it. A follower then cannot take a canary or a push that fails, or compete with that push. It costs the time of one more copy |
| A stale member | Trust it; read a majority from the follower; let the member read | The member reads, with the mechanism of its own publications. A follower behind NAT may reach only one address |
| Which bytes of a stream | Released ones; all that the member has; those that it has synced | Synced ones. Released bytes may be trimmed at once, and a take-over may abandon buffered ones |
| Admission | A shared secret; a certificate of the sender; a public key in the member's key file | The last. A stolen member then holds nothing that admits it, and deleting a line needs no expiry time. `receiver.key` stands for a derived key of the same kind, so there is one path |
| Transport | Both; TCP only | TCP. A datagram connection's signals are sealed with the cluster key, which a follower must not have |
| Supply between followers | Gossip; the member as a tracker | The member, which knows the order of arrival. It also keeps the answers that need a member in one place |

## What failed

- A follower kept its supplier when it moved to another member, whose order differed. Four followers then waited for each other in a cycle, for the 6 s of the stall timeout.
  A supplier now counts only while the present member lists it.
- 200 followers took two copies from the members in each of three runs, in 2.4 to 3.0 s. A probe's answer about a new log was compared with a status from before the follower knew of that log, so some
  moved to another member. The runs below came after that fix, while the machine was busier.
- The first test of priority failed although priority worked: the follower had left the busy member for the other one. The test now counts what the holder sends.

## Measurements

Real processes on loopback, on 12 CPUs of a busy machine: 3 members, random data, `--catch-up-rate 100gbit`, three runs each. Every copy was compared with the source.

| Followers | Dataset | Seconds from the verdict to the last publication | Copies that members sent to them | Most copies that one follower sent |
| --- | --- | --- | --- | --- |
| 200 | 8 MB | 3.5, 4.4, 4.5 | 1.0 | 2.0 |
| 1 | 500 MB | 1.2, 1.5, 1.6 | 1.0 | |

Two followers behind a masquerading router, in network namespaces and as an unprivileged user, ran the commands of the Kubernetes examples. The second fetched from the first.

## Not done

- No container engine or Kubernetes cluster was available, so the image was never built and the manifests never applied.
- The simulator and the fault finder have no followers.
- A follower does not take a fleet version that a release before 0.3.0 signed, because only rosters tell it from a canary.
- A stream's frame that is damaged at every member stops a follower, where a member skips it.
- After a member's restart its reuse map is gone, so its followers fetch unchanged chunks too.
