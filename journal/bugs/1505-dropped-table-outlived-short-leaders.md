# A dropped table kept its space while leaders kept changing

Bug 1505, found by an independent model tester.

**How it showed.** A minute after DROP TABLE its files were still there, while the leader restarted every 5 s.

**Cause.** A new leader waits 15 s for readers that it cannot know of, and each began at zero.

**Fix.** Each leader logs for how long the inherited retired versions have gone unread, and the next counts on. [An earlier entry](../space-at-full-size.md) feared a commit for each renewal. But only a version that has such an entry needs one, once: its renewal is answered after another entry has taken that back.

**Test.** `tools/reproductions/slow_leases.py`, and two tests in `crates/control/control/tests/scenarios/ledger.rs`. The second has a reader that renews after 14 s of silence, just before each leader dies.

**Cost.** A new command and a new field of the snapshot, in format 15. A new leader that has retired versions writes up to 15 more entries, and such a renewal takes up to a second longer.
