# Work that is in the history but not in the tree

A merge with the strategy `ours` keeps these commits reachable. Apply them with `git cherry-pick`; another merge would change nothing.

| Commits | Contents | Why they are not applied |
| --- | --- | --- |
| 79111e1..14944cd | [Overloaded members keep their parents](receiver-overload.md); the overload benchmark | A stall of 5.2 s against a test's limit of 5. An earlier build did not finish two of three forced runs on 125 machines |
| d972594..ac0fb0d | [One controller at the sender](link-floods.md) | Competing TCP gets 5% to 21%, and the same test stalls for 6.7 s |
