# The order of requests

**Problem.** A retry or `job wait` delivers a result that may be older than what its output holds by now. The output's receipts ordered requests by their
first writes. That fails for a request that has not written yet (bug 689), and when the receipts are removed with the output (bug 690).

| Option | Why not, or why |
|---|---|
| Leave a receipt before the job runs | It goes with `rm -r`, and a failed job would leave something behind |
| The log index at which the job was accepted | Exact, but a leader of 0.3.0 cannot be asked for it, so a rolling upgrade would be unprotected. A restored cluster repeats indexes, and other writers have none |
| The clients' clocks alone | They cover every writer, but a slow clock would silently drop a new request's rows |
| **The log's length when the job is planned, with the client's time** | Chosen |

A request that starts after another was accepted sees a longer log, so the length orders all requests that do not overlap. The client already has it, as
`as_of`. It is stored after the result's schema, which the cluster keeps for as long as anyone can deliver the result, and so no format changes.

The length can mislead after a restore, or if a deposed leader has answered. So a partition is kept only if the log and the clocks both say that its writer
is the later one, and is replaced only if both say that it is not. Otherwise the delivery fails, and writes nothing.

A plain partition has its label in an extended attribute, which is swapped with it and which no reader sees. A hidden folder would cost a sync for each
partition. A Delta file has the label in the name of its data folder, which checkpoints keep. Rows without a label are judged by their files' times: those
of tiny statements, of SQL changes, of other clusters and of other programs. A lost label can therefore only cause a refusal. An append has no label,
because keeping its partition would not give the result of the two requests in their order.

**A wrong guess** was that every delivery should compare. A first attempt that left out a partition would let readers see half of it after all of a
concurrent request, which no serial order explains. It overlaps whatever was written during its run, so it may go last.

**What remains.** Against a writer outside the cluster's order, the protection is as good as the clocks. A partition that a later DELETE has emptied has no
files, and is filled again. A retry without `--cluster` whose first attempt wrote nothing computes its rows anew, and counts as a new request.
