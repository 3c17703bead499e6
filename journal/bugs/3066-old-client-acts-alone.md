# A client of 0.4.0 still vacuums and exports after an upgrade is finalized

Bug 3066, found by an independent model tester of upgrades.

**How it showed.** The guide said that its exports and changes to lake tables are refused. Its VACUUM, RESTORE, ALTER, DROP and tiny exports succeeded, with the bugs of that release.

**Cause.** Without a request id these run no job and claim nothing. The client writes to the storage with its own rights.

**No fix is possible in the cluster.** Before it writes, such a client asks only what its queries and saves ask too, which must keep working. Without `--cluster` it asks nothing. The guide's claim was false, and now says which statements
the cluster can refuse. Only upgrading the client, or withdrawing its rights to the storage, stops the others.
