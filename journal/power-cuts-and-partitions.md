# Power cuts and partitions on separate machines

**The question.** 0.3.0 changes how members are removed, how replicas are deleted, and which runs a restarted worker keeps. Does it still keep every confirmed save, and give only
right answers, when machines lose power or are cut off? One machine cannot say, because a killed process loses none of its unsynced writes. Five machines for workers and one for clients
are the fewest on which a minority of two can be cut off.
