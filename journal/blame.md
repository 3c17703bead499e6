# Whom to blame for a failed attempt

A plain limit on each task's retries is wrong both ways. One worker with a full disk fails tasks in a
millisecond each and uses up everyone's retries, while a minority dying one by one does the same to a
job that could finish. And "the peer did not answer" does not say which end is at fault.

So a failure counts against the task and against the workers involved, and evidence decides:

- A retry goes to a chosen worker, the one least likely to fail it again, after a pause. Twenty-four
  failures end the job, with the last error.
- Three complaints against one worker *bench* it: its runs are given up and it gets no tasks for a time.
- Of two workers that cannot reach each other, the one with more broken links is benched. Only taking
  tasks away from the reader would be cheaper, but does not converge: when two halves are cut off from
  each other and both hold runs, every reader fails.
- Failures that a lost or benched peer explains are struck from the tasks' records.

Attempts report no progress, and one range can honestly be a hundred times another. A straggler is
therefore not killed but raced, after three times the usual time plus a second. Its deadline is far
later, and allows for all the bytes of its batch. On the model's clean night of about 50,000 tasks,
fewer than ten were backed up.

Since [worker-states.md](worker-states.md), a worker whose own attempts fail keeps its runs.
