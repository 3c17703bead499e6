# The stand-in for the next release stopped its leader

Found by the test of a rolled-back upgrade, on a busy machine.

**How it showed.** Just after `cluster finalize`, the leader of `tidewater-next` stopped on the assertion that a new command needs the new cluster version.

**Cause.** A follower applied the finalization before the leader's disk had it, and sent the new message. The stand-in's leader took that as proof of its own version.
Format 15 adds no message between workers, and a client's request is refused if it fails to encode, so the product has no such path.

**Fix.** The stand-in's leader checks its own version, and the worker repeats its message. `docs/design/formats.md` states the rule for future releases.

**Test.** `an_upgrade_is_rolled_back_and_then_repeated_with_the_leader_last`, which is unchanged, and meets this order only by chance.
