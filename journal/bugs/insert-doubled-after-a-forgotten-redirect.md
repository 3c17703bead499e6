# An INSERT was applied twice after a redirect and a long silence

Bug 698, found by an independent model tester who checked a record of clients' requests.

**How it showed.** A leader was deposed with an INSERT in its log. The client reached the next one only after 4,096 other statements, was told that
its upload had ended, and sent it again.

**Cause.** A prompt `NotLeader` left no doubt, because the next leader settles the entry first. That holds only while the cluster remembers the
outcome.

**Fix.** After a redirect, a refusal is final only if the log has grown by fewer entries than the cluster remembers outcomes. This covers uploads,
jobs and names, and leaders of 0.3.0.

**Test.** `an_insert_counts_once_across_a_change_of_leader` in `tools/reproductions`.

**Cost.** One more round trip for a refusal after a redirect. On a very busy cluster, such a refusal may exit with 4.

**What did not work.** Counting every redirect as a doubt was rejected: a busy leader redirects too, so ordinary refusals would exit with 4.
