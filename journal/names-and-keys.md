# Names, addresses and temporary keys

The cases are in `tools/reproductions/cloud.py`. All services there are mocks on loopback, so Amazon's own are untested.
The rejected options below were judged by reading the code, and were not built.

## Members that swap addresses (1550)

Five members restarted at each other's addresses while DNS lagged by 3 s, and never elected a leader. Heartbeats kept
each wrong connection from going idle.

- Naming the worker in the hello was the first idea. It would break recovery: a worker that has replaced a member must
  receive that member's queries, to answer `NotAMember`.
- Chosen: the message is still sent, but only one that names the worker at the other end keeps the connection open. A
  misdirected connection lasts 1 s, and one whose messages name nobody 10 s. The wire format is unchanged.

## A silent name server or address (1553)

The resolver fails over after 5 s, and a control connection was given 3 s in all.

- A longer timeout would slow every reconnection, and a cache with a lifetime would add to the lag of 1550.
- Chosen: every use starts a lookup, which outlives its caller. After 250 ms the last good answer stands in. "No such
  name" erases that answer. Peers and clients try addresses 200 ms apart. For S3 and catalogs the HTTP library divides
  its connect timeout among them.

## Keys (1552, 1559)

Each slot fetched keys for each job, and the status of the key service was read as the bucket's.

- Fetching in the worker would load an HTTP and TLS client into the process whose memory is tightest.
- Keeping the library's provider is not enough: its cache cannot be told of a refusal, and fails if a renewal does.
- Chosen: executors share a file in memory. Whichever holds its lock fetches, at most twice a second. The library hides
  the time of expiry, so keys are renewed after four minutes, or when refused. A refused request is signed again below
  the library, which covers uploads and Delta's kernel too.

Keys in variables still cannot be renewed. Reloading them from a file is not built.

## Refusals

A refusal of 0.3 s excluded seven workers of eight, and one of 10 s failed the job.

- Treating every refusal as an outage would make a cluster with wrong keys take five minutes to say so.
- First built (60ef8b56): each executor remembers whether it has read from the bucket, and grants 30 s if it has not. A job with
  wrong keys then retried for minutes. An executor knows too little: it outlives jobs, and a new one has read nothing. Its
  writes were not covered either.
- Chosen: the scheduler decides, since it knows whether any task of the stage has succeeded. If so, a refusal is an outage
  of up to five minutes. If not, it has a task's ordinary retries, about 20 s, which outlast a short refusal at the job's start.
  Neither counts against the worker. The refusal is known by its message, so workers of 0.3.1 are covered and no format changes.

**Cost.** One forbidden object among readable ones fails its job after five minutes, not at once. A worker with wrong keys is
no longer excluded: it backs off, and its failed attempts are retried elsewhere.
