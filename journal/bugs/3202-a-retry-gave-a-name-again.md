# A retry gave a LOCATION its name again

Bug 3202, found by an independent model tester.

**How it showed.** The client of `CREATE TABLE … USING delta LOCATION` died after giving the name. The retry undid a later DROP, or a return to the old location.

**Cause.** Only the client's last report said that the name had been given. The retry compared the name with what the request first saw, which a
rollback restores.

**Fix.** The log entry that gives the name also confirms the request (`NameRequest::finishes`, format 15), and does nothing if it is
confirmed. A request that first found the name at its own location has none to give.

**Test.** `a_retry_does_not_give_a_location_its_name_again` in `tools/reproductions/undone_writes.py`.

**Cost.** None. It needs a finalized cluster.
