# Designs that were built after 0.3.1, and are not applied

Each commit is in the history, and can be cherry-picked.

| Commits | What they do | What stops them |
|---|---|---|
| 60ef8b56 | Bugs 1550, 1552, 1553 and 1559, and a refused read as an outage. Its six cases pass | A job with wrong keys retries for minutes, which fails `wrong_names_and_credentials_are_refused…`. Calling every refusal an outage was the wrong guess. The membership tests were not run |

## Found by reading


## Build times

With one trait object for the syntax visitors (b5a4ff5a, applied), one clean release build took 236 s on 32 cores. In it `sql` took 62 s,
`control` 38, the command 36, `client` 32 and `gateway` 30. The build before that change was not timed on this machine.
