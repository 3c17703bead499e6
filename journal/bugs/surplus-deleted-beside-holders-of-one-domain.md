# A surplus replica could be deleted while the live holders shared a failure domain

An independent model tester of disks suspected it from the code. It was shown in a scenario, and not on real processes.

**How it showed.** A file listed two holders in one domain, and a third that was down. A worker in another domain deleted its unlisted replica, so all that could be read was in one domain.

**Cause.** The rule for deleting counted the live holders, and not their domains. Holders share one after a worker restarts in another domain, and since [the ledger](../ledger-of-disk-space.md) also when a stand-in is beside a holder that has returned.

**Fix.** The live holders must be in two domains, unless the cluster has only one.

**Test.** `a_surplus_replica_stays_while_the_live_holders_are_in_one_failure_domain` in `crates/control/control/tests/scenarios/ledger.rs`.

**Cost.** Such a surplus, and a drain that waits for it, last until repair has made a replica in another domain.
