# A leader without a spill store left every job's objects

Found by an independent model tester of the shuffle, by reading.

**How it showed.** Only the elastic workers had the store. Saved runs stayed there for ever.

**Cause.** Only the leader swept.

**Fix.** A leader whose own store is not usable also sends each sweep to one worker that has had one, in turn. That covers a leader whose mount hangs.

**Test.** `a_leader_without_a_store_has_another_worker_empty_it` in `tools/reproductions/spill_store.py`.

**Cost.** A new command in format 15, so it starts when the cluster is finalized.
