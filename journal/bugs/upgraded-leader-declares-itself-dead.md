# A leader that had just been upgraded could declare itself dead

Found while checking the fixes for 0.2.1.

**How it showed.** `the_golden_data_folders_are_read` failed now and then with "every worker is down or draining", once the release had a new number.

**Cause.** A worker sends no heartbeats until its member record has its present build and resources. A new leader waits only 1 s for first heartbeats,
its own included. The change of the record can take longer, on a slow disk or when the address has changed too.

**Fix.** The leader goes on waiting for itself while its record is out of date, so clients see it as joining.

**Test.** `a_leader_does_not_declare_itself_dead_while_its_new_build_is_recorded` in `crates/control/control/tests/scenarios/upgrades.rs`.

**Cost.** None.
