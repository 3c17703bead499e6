# A job could read a worker's key through its real path

Bug 96 of the audit of `bdc434ae`.

**How it showed.** If `node.pem` was a symbolic link to a file under an allowed path, a holder of `client.pem` could read it as a CSV table.

**Cause.** Only the folder of credentials was denied, and files are compared by their real paths, which for a link is elsewhere.

**Fix.** Each file in that folder, and the gateway's `--token-file`, is denied by its real path and by its device and inode, which covers
hard links and bind mounts. So is the file that its name leads to now, in case the key has been rotated.

The first fix left out the token of a pod's role in S3. The files that `AWS_WEB_IDENTITY_TOKEN_FILE` and
`AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE` name are now denied in the same way.

**Test.** `a_job_cannot_read_a_workers_key_through_its_real_path` and `a_job_cannot_read_the_token_of_a_workers_role` in `tools/reproductions/security.py`.

**Cost.** With credentials, opening an input file of up to 64 KiB takes one more lookup for each file in their folder.
