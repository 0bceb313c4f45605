# A stream of 40 GB on 20 small machines

## The question

On 125 machines, streams of 400 and 450 Mbit/s did not finish: two cores could not carry five receivers and five readers. Since then, a receiver without a
reader has become cheaper, and the fleet tool runs one reader on each machine. Does such a machine now carry 450 Mbit/s for the whole 40 GB, with bounded
spools and the three faults of the acceptance test? A 32-core host cannot tell, because the small machines' wake-ups, tunnel and disks decide it. The answer
does not depend on the fleet's size, so 20 machines suffice. It sets the rate of the run with 5,000 receivers, which the lab's budget allows once.
