# Two cuts of a third unseated a healthy leader

Found by the nights on 66 machines.

**How it showed.** The leadership moved at the moment at which the second cut healed, and nobody logged why.

**Cause.** A leader gives way once [most workers have been wrongly declared dead](leader-behind-a-bad-link.md) within an hour. Two different thirds were most.

**Fix.** Deaths within one second are one incident. It takes incidents for over half of the affected workers, or eight. A stalling link kills at random times, and a cut all at once. Every transfer and every step down now logs its reason.

**Test.** `racks_that_are_cut_off_one_after_another_do_not_unseat_the_leader` in `crates/control/control/tests/scenarios/members.rs`.

**Cost.** A leader behind a bad link stays for at least eight seconds of deaths in a large cluster, unless most workers are late at once.
