# The pull engine on 125 machines

## The question

One machine cannot show what limits a push to hosts whose processors are the bottleneck, whose speeds differ and which are descheduled at random.
On 125 two-core machines with five receivers each, in three sites:

1. Does the pull engine come within 1.25 times the limit probe's time, or exceed 400 Mbit/s, by relay and by the fan-out layer?
2. Which connection is faster there, TCP or datagrams?
3. Where does a machine's CPU time go, and why are the last machines last?
4. With one controller for the group, does the fan-out path use the idle time, and should an overloaded member leave the group or back-fill?
5. What rate does a stream with a reader on every receiver reach, and does it survive a destroyed root, a congested link and a paused rack?
