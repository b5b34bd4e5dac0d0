# An outage just after a resize held the job

**Found by** a tester, which is a model.

**How it showed.** Storage became unreachable after a resize had written its manifest. The job trained nothing while that lasted, although the old replicas were kept.

**Cause.** Only damage made a resized job fall back. Its master waited for the manifest for ever. We then found that its servers did the same for their parts.

**Fix.** The master gives the manifest 12 s, or 25 s while storage has taken the request and not refused it. With 12 s for both, storage that takes 20 s for a read could never resize, which `slow-manifest-read-unseats-every-master.py` showed in CI. The job also falls back once every server of some shard has been replaced as hung before it opened.

**Test.** `tests/bugs/saving/outage-after-resize-holds-job.py` and `outage-of-parts-holds-resized-job.py`. Their stalls were 24 s and 17 s.

**Cost.** A short outage undoes a resize. A read that hangs in the kernel, as on a hard NFS mount, still holds the master.
