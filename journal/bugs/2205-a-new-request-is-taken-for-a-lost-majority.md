# A request that was too new was taken for a lost majority

Bug 2205, found by an independent model tester of the operator's tools.

**How it showed.** Against a leader of 0.3.1, the client tried for its whole timeout and said that no majority could be reached.

**Cause.** A request that the connection's version cannot hold was retried like a broken connection.

**Fix.** It is refused at once, with the advice to upgrade and finalize. Workers of 0.3.1 are now refused at the handshake.

**Test.** `a_client_does_no_work_in_format_13` in `tools/reproductions/old_formats.py`. No command now sends a leader of format 14 what that cannot hold, so the first half has no test on real processes.
