# A new machine from an image drove out a sound disk

**Found by** a tester, which is a model.

**How it showed.** The first machine from an image kept the image's agent name, and came to hold replicas. While its power was off, an empty replacement from the same image took that name. The returning machine exited as a duplicate, and the job gave up a shard.

**Cause.** A name was unique only among the agents that ran at the same time. Of two with one name, the one that had run longer kept it.

**Fix.** An agent notes the host, path and boot under which it got its name. If any of them has changed and the folder holds no replicas, it takes a new name as it starts. So no machine keeps an image's name.

We rejected letting the agent with replicas win the name. By then the master has launched a server on the empty copy, so both have a folder, and it has already counted the real disk as empty. We also rejected a new name at every start, since a restarted agent would then look like a lost machine.

**Test.** `tests/bugs/witnesses/new-machine-from-image-evicts-sound-disk.py`, and `store_mark_test.cc`.

**Cost.** A machine without replicas has a new name after a reboot. An image that holds replicas is still not supported: of two such machines, the later one exits and says why.
