# Agents of the previous release ran a job that they did not understand

**Found by** a tester, which is a model.

**How it showed.** With a new `train` and old agents, a job with two labels corrupted the workers' heaps. A job with `--id` succeeded, but a copy of its night was later trained again.

**Cause.** Old programs pass over unknown fields. Every release since 0.2.0 wrote records of version 2, and no message named a release.

**Fix.** The record version is now 3, and a test makes every release raise it. Three rules follow from that number:

- Each version has its own record of delegates, and agents ignore greetings and news of another version. So the two releases form two clusters, and `train` and `agents` name the other one's agents.
- An older release cannot read `current` once this one has written it, so an old agent that returns later can claim no master.
- This release writes nothing to `current` while the older one that wrote it has a delegate that answers. So one new agent, or one new `cancel`, does not stop an old cluster's job.

A new name for the TLS protocol would have been one line, but an old delegate could still have claimed the master through the store. A hash of the message definitions would need no one to remember it, but has no order: after a power cut, one old agent could have taken the cluster from the new ones.

**Test.** `tests/bugs/witnesses/old-agents-crash-on-two-labels.py`, `old-agents-let-night-be-trained-twice.py` and `two-releases-keep-apart.py`. See also [how they changed](../changed-tests-of-witnesses.md).

**Cost.** Going back to 0.5.0 needs another etcd prefix or state folder. Two builds between releases still count as one release.
