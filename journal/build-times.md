# Build times


With one trait object for the syntax visitors (b5a4ff5a, applied), one clean release build took 236 s on 32 cores. In it `sql` took 62 s,
`control` 38, the command 36, `client` 32 and `gateway` 30. The build before that change was not timed on this machine.

The `vector` crate keeps `aggregate`, `expr` and `sql` from depending on `record`. An edit of `aggregate` still rebuilds `sql`. Neither edit has been timed on an idle machine.

CI took 26.5 minutes on a busy machine, against a target of 18. All but `every_seed_keeps_every_promise` had ended after 19.5. Its seed 7800 needs about nine processor minutes on one core,
starts late, and runs at idle priority. Starting that seed first is the next thing to try.
A later run on a quieter machine took 19 minutes, with that last thread given normal priority by hand.
