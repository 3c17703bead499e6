# `recover` relied on failure domains that had changed

Bug 1159, found by an independent model tester of the operator's tools.

**How it showed.** Of three members in the domains `a`, `a` and `b`, the third went down. The second restarted in `c`, and a save was confirmed. `recover` from the third alone
exited with 0 and the old table.

**Cause.** It takes a lost majority in one domain to have confirmed nothing, and the surviving log had the old domains.

**Fix.** The catalog remembers the members of a domain that had a majority when it was split. A confirmation also needs a member outside them. The leader forgets the split once
such a member holds a later barrier, since that member's log then shows the new domains. The old log alone cannot tell, so `recover` could only have stopped trusting domains, which promise 26.1 rules out.

**Test.** `a_majority_that_an_absent_log_shows_in_one_failure_domain_confirms_no_save` in `crates/control/control/tests/scenarios/members.rs`, and the case in `tools/reproductions/restoring.py`.

**Cost.** Such saves exit with 4 until an absent member returns or a new one joins. One field and one command in format 13, so the fix needs finalization.
