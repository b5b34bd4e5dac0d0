# The library closed its host program's files

**Found by** a tester (a model). The case of connections was found by looking for the same mistake.

**How it showed.** A service loaded a model, closed all descriptors as a daemon does, and opened its own files. The library closed three of those, and every later call failed.

**Cause.** The library keeps descriptors between calls, for leases and for idle connections, and trusted their numbers.

**Fix.** `DescriptorMark` knows a descriptor by its file and by a position that no other has. The file alone would not do, since the program may load the same model again under the same number. A mapping that has lost its descriptor copies itself, which is safe because the mapping still holds the lease. The pool of connections keeps one marked descriptor, and abandons its connections if that is gone.

**What is left.** A descriptor that is closed in the middle of a read cannot be defended.

**Tests.** `tests/bugs/callers/closed-descriptors-break-scorer.py`, `closed-connections-close-hosts-files.py`, and `LeasedMappingTest.ADescriptorThatTheProgramHasTakenOverIsLeftAlone`.
