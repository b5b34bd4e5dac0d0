# The last ring landed in one zone

**Found by** a model acting as an independent tester, on real processes.

**Symptom.** Nine servers started on six machines of one zone and three of another. The last ring lay wholly in the first, and was lost with it.

**Cause.** With a machine for each server no layout was planned, and the first ring took two machines of the small zone.

**Fix.** `PlanLayout` also plans when the room outside the largest domain suffices for every ring, but could be used up early. Such a layout ignores the machines' measured speeds.

**Test.** `tests/bugs/replicas/last-ring-lands-in-one-zone.py`.
