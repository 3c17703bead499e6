# Clients of 0.3.1 exported under closed ids, and computed other constants

Bugs 1908, 1909, 1910 and 1932, found by model testers of mixed releases.

**How it showed.** A client of 0.3.1 published after exit code 1, took 1.4 for 1, and disagreed with newer workers on long JSON numbers and on `"NA"`.

**Cause.** The cluster spoke format 13, and so served a client that does not ask before it publishes, and whose plans mean other things.

**Fix.** The oldest format that is spoken is 14, so the handshake refuses such clients, and this client refuses such clusters. The same rule would have been too blunt for 0.4.0, which must work during a rolling upgrade: only its exports and lake commits are refused, and only after `cluster finalize`. Those that never ask the cluster, such as an ALTER without a request id, cannot be.

**Test.** `a_client_of_0_3_1_is_refused`, `a_client_does_no_work_in_format_13` and `a_client_of_0_4_0_only_reads_and_saves_after_finalize` in `tools/reproductions/old_formats.py`.

**Cost.** An upgrade from 0.3.1 needs a stop, or 0.4.0 in between.
