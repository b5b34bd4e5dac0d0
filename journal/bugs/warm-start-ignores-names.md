# A custom job's matrices were inherited by position

**Found by** a model acting as an independent tester. A table added above the others got its neighbour's rows.

**Cause.** Only shapes were compared, place by place.

**Fix.** `Heirs` matches a custom worker's matrices by name, and a job that lacks one is refused. A built-in model's tables are put in the parent's order.

**Cost.** A custom job can no longer rename a matrix.

**Tests.** `tests/bugs/learning/warm-start-ignores-names.py`, and `src/submit/warm_start_test.cc`.
