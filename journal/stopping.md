# What SIGTERM should do

**The problem.** SIGTERM ended a worker at once, like a crash. That was safe, but each step of a rolling restart cost the
running jobs a second of suspicion and that worker's runs, cost an election if it led, and had its files copied again if
it stayed away for 10 s.

| Option | What goes wrong |
|---|---|
| The same as `cluster drain` | Every copy moves, and the worker comes back empty under a new id |
| Say goodbye, and go at once | Saves the silence, but throws away runs that a short job needs for another moment |
| Hand its runs to another worker | A second way to move runs, to save work that the others can redo in parallel |
| Wait for every job to end | A supervisor kills it first, and then nobody is told |
| **Take no new tasks, serve until no job needs it or a grace is over, and then be declared dead** | Chosen |

The wish to stop rides on the worker's reports, and is not in the log. So it needs no majority, cannot outlive the
process, and reaches a new leader by itself. The leader already knew how to give a worker no tasks, and whether a job
needs one. The price of keeping it out of the log: a new leader does not know that a dead worker stopped in good order,
and waits only the usual 10 s before it copies its files.

A long job pays for the wait: its lost work is redone up to a grace later than it could have been. Guessing which jobs
will end in time was not tried.

**A whole cluster may be stopped at once.** A leader that hands over to anyone could then pass the lead from one stopping
worker to the next, and all would wait out their grace for jobs that nobody runs. So it hands over only to a worker that
stays, and with none it lets everyone go. A worker that has no leader to report to goes after 3 s.

Five real workers were restarted one by one between small rollups. From the signal to the worker's last line took 49 to
178 ms, the longest being the leader's. The next leader was in place 71 ms after that signal. Nobody was declared dead
by silence. That run hardly tested the wait, since each signal came just after a job's end, so the test now signals only
while a job is running.

The simulator also plays 1,000 seeds with every crash turned into a stop. It found that a second request with a shorter
grace was ignored.
