# Small requests could take the gateway to gigabytes

Bug 97 of the audit of `bdc434ae`.

**How it showed.** A compressed parameter of 7 KB took the gateway to 823 MiB. So could a long statement, a long pattern for the names of
tables, or many requests that waited for a permit.

**Cause.** The only limit was 1 MiB for each message as it was sent. Nothing bounded what it expanded to, or all messages together.

**Fix.** Parameters are [decoded in a planner process](parameters-ended-the-gateway.md), within its memory limit. A request for metadata
may have 4 KiB. Every call pays for its headers and its body, and for a reply that is larger, from one budget, until its reply has been
sent.
The planner passes on a batch of rows with much text in parts of 2 MiB.

**Test.** `a_compressed_parameter_does_not_grow_the_gateway` and `no_requests_grow_the_gateway` in `tools/reproductions/security.py`.

**Cost.** Beyond 24 MiB of requests at once, with the default `--max-queries`, calls are refused with `RESOURCE_EXHAUSTED`. So is a request
for metadata of over 4 KiB, as invalid.
