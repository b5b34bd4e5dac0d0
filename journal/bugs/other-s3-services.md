# Three mismatches with S3 services

**Found by** a model that compared the code with the services' documents and their users' reports. Everything here ran on mocks only.

**Ceph and DigitalOcean Spaces** are reported to match `If-Match` only without the ETag's quotes, so the probe refused every job and blamed another writer.
Always sending the bare tag would rely on every other service accepting a malformed header, and one that ignored it would let two writers win.
So a write is repeated with the bare tag only after a 412 for the tag that the file still has. Nothing is remembered, which costs such a service two more requests for each swap.
The probe now finds out which spelling works, and sends its wrong tag in that spelling. Without that, a server that refuses all quoted tags and ignores bare ones would have passed.

**Google Cloud Storage** documents `If-Match` only for reads. We guessed that the probe might miss that, but on a mock it already refused the service before training. Only its message has changed.
Google's own `x-goog-if-generation-match` was not built, since only the real service could show whether it works beside S3's signature.

**S3 takes 10,000 parts,** so parts of 16 MiB ended an export at 168 GB, after the whole upload. A writer does not know its length in advance.
Doubling the parts from early on would reach 5 TB, but Cloudflare R2 wants equal parts, and five parts are in memory at once. So the first 9,000 stay as they were, and the last 1,000 double every 125, which reaches 1.2 TB.
On R2 the limit thereby falls from 168 to 151 GB. Only the arithmetic is tested: no upload of that size was run.

**Tests.** `ceph-refuses-quoted-if-match.py` and `ignored-if-match-is-not-found.py` in `tests/bugs/remote-storage`, which both failed before, the second for its mock that ignores bare tags. `src/io/blob/s3_parts_test.cc`.
