# Designs that were built after 0.3.1, and are not applied

All of them have since been applied, and their lessons are in their own entries.

## Build times

With one trait object for the syntax visitors (b5a4ff5a, applied), one clean release build took 236 s on 32 cores. In it `sql` took 62 s,
`control` 38, the command 36, `client` 32 and `gateway` 30. The build before that change was not timed on this machine.
