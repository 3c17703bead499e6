# A refill of an emptied output ended with older rows

Bug 935, found by an independent model tester of recorded histories.

**How it showed.** After `rm -r out/*`, repeating two requests in their order left the first one's rows. The fix of 689 caused it.

**Cause.** The labels and the receipts' numbers were two orders. A forgotten request got a new label when it ran again, and a late one got a higher number than its successor.

**Fix.** A request that has a receipt gets no new rank, and one that finds itself superseded gets no number. So the two orders cannot disagree, and either may decide.

**Test.** The two cases of refills in `tools/reproductions/late_results.py`.

**Cost.** A superseded request that the cluster has forgotten fills only partitions that are empty.
