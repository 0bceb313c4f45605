# Canaries, revocation and retirement

All three must reach members that take no data, and the last two must reach members that return much later. The options were
compared by reasoning; only the chosen ones were built.

## Carrying them

| Option | Against |
| --- | --- |
| List revoked labels in every later announcement | It outgrows a datagram, and a sender without state drops the list |
| Ask each member by unicast, as `inventory` does | Nobody tells an absent member, and ejections, reports and exit codes would be written twice |
| A transfer with an empty log (chosen) | Each revocation keeps one offer per member in 2 s, and one small record |

A retirement replaces the dataset's transfer, so it fences older senders and a later push replaces it. A revocation has a transfer
slot of its own: in the dataset's slot, the next night's push would have replaced it before an absent member heard of it.

## Canaries

Trees over the whole roster would make unselected members relay the data or be bypassed by failover, and would replace their current
transfer, so a wiped member could not catch up during a canary. The push therefore runs on a roster of the selected members, and a
second, empty transfer collects the whole roster's votes. That is safe only because [votes](label-quorum.md) depend on no generation:
the two transfers do not fence each other.

## Rollback after a key rotation

| Option | Against |
| --- | --- |
| Sign the stored headers again, as a new transfer of skipped chunks | Every member copies the version |
| Skip the frame signatures, and compare only the final checksum | Members would store and forward unsigned bytes |
| Today's key names the earlier public key in the announcement (chosen) | A thief of the old key who also has the new cluster key can forge frames. Members therefore publish only the checksum that today's key commits, even under a generated label |

## A rollback that nobody can serve

It failed after 36 s where the manual said 16 s. Members gave up their search one after another, and each ejection counted as progress.
Ejections now count only once some member has confirmed a copy.
