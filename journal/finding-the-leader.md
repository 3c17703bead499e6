# Finding the leader when some workers are frozen

**The problem.** A frozen process still completes TCP handshakes, because its kernel does, and then says nothing.
A dead machine does not even refuse. With just under half of the workers silent, a client that tries addresses in
turn pays a timeout for each, and the job is timed from outside.

| Option | What goes wrong |
|---|---|
| Try each address in turn, with a timeout | A short timeout gives up on a healthy leader on a loaded machine; a long one is paid for each silent worker |
| Send the request itself to everybody | A plan can be megabytes, and there may be 1,000 workers |
| **Probe a few at a time, and never wait for a round to be answered** | Chosen |

A search asks four workers who leads, follows any hint at once, and asks four more after 5 ms, doubling to 100 ms.
Probes that have had no answer stay open, so a slow leader is found late rather than never.

A request in flight has the same dilemma: a silent leader may be slow or frozen. It is not timed out early.
After 600 ms of silence a search runs beside it, and the request moves only if the search finds a *different* leader.
Every request is safe to repeat, so moving needs no knowledge of what the old leader did.

The only deadline that the user sees is the patience of 30 s for each request, after which the exit code is 4.
These intervals were reasoned from the 200 ms in which a leader answers a watch, and have not been tuned.
