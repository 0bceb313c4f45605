# One fetcher for rosters, stream ranges and frame files

Three transports copied a byte range from one node, with five message types and three retransmission schemes.

| Question | Option | Result |
| --- | --- | --- |
| What carries the bytes? | Control messages | Not built. They get no back-pressure from the socket and no GSO, and 50,000 simulated members would need about 67 million of them |
| | **Data packets under a random tag (chosen)** | What the roster already used |
| How do replies find their fetcher? | Each owner forwards them | Six owners, on senders and receivers |
| | **Fetchers register their tag with the node (chosen)** | One call in the runtime and one in the simulator |
| Who gets an answer? | Any source address | A replayed query would direct 64 packets at a third party |
| | **Roster addresses at once, others after a cookie (chosen)** | One more round trip for a sender |

Two queries are outstanding, of up to 64 packets each. The gain in speed was not measured.

## Pollers and notices

| Merge | Result |
| --- | --- |
| Removal notices into `NoticeSender` | Done: one queue and one rate limit for acknowledgments, and 70 lines fewer |
| `StreamSurvey` onto `FleetPoller` | It already uses it |
| `KeptLogSurvey` onto `FleetPoller` | Not built. Its own loop has 7 lines. It precedes every push, retransmits after 100 ms instead of 300, and its sample grows |
| `LateJoiner` onto `FleetPoller` | Not built. It renews answers that it already has, and asks the sender last, so the poller would replace 3 lines |
