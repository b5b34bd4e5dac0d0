# A bad block held a resized job

**Found by** a tester, which is a model. [The cure for partial outages](partial-outage-drops-sound-save-points.md) had brought it.

**How it showed.** A job without an earlier save point was resized, and a part became unreadable. It stood still, although its fallback lacked nothing.

**Cause.** The servers waited five minutes as for a last save point, and reported progress meanwhile.

**Fix.** A resize's save point gets 20 s again. We first had the servers report no progress, so that they would be found hung. That failed, since their questions to storage count as progress too.

**Test.** `tests/bugs/saving/bad-block-holds-resized-job.py`.

**Cost.** A server does not know whether there is a fallback. So if a resize's save point is a chain's only one, and a later continuation meets a partial outage, the job still starts over.
