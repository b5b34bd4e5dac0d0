# A remembered event time refused an embedded weekday

**Found by** a model acting as a tester. A warm start without `--event-time` exited 2, because the header had no `ts.weekday`.

**Cause.** The module's columns were mapped to those of the input before the option was inherited.

**Fix.** Inheriting the option maps its weekday too.

**Test.** `tests/bugs/modules/remembered-event-time-refuses-embedded-weekday.py`.

**Cost.** None.
