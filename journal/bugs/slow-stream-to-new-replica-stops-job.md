# One slow stream to a backup stops the job

**Found by** CI, when `slowest-joiner-stops-no-training` failed now and then. A model acting as a tester traced it, and wrote a script that shows it every time.

**Cause.** A joiner behind 400 kbit/s got level only because training yielded, and entered the in-sync set. TCP then paced one of its streams at 30 to 70 kbit/s. Nothing bounded how long commits waited for a backup that still received bytes.

**Fix.** The master puts such a backup on [probation](../probation.md), and counts it again only once it carries the job.

**Cost.** Its shards have two replicas meanwhile.

**Tests.** `tests/bugs/ailing/slow-stream-to-new-replica-stops-job.py`, and `Probation.*` in the simulator.
