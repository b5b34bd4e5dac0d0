# A changed `forward` passes if it leaves the made-up rows alone (open)

**Found by** reading the manual, which gave it as a limit without a proof.

**How it shows.** A scorer's module caps a price at 3.2, which is the top 4% of the rows. `nt.load` takes it, and a price of 5 scores 0.077, where the trained module gives 0.035.

**Cause.** The two modules are compared on 16 rows, whose numbers go up to the 94th percentile.

**Options.** None was built.

| Option | Why not |
| --- | --- |
| Made-up rows further out | The same change with a higher cap passes. Extreme quantiles also publish single users' values. |
| Compare the source | It refuses every comment and renamed variable, and misses a change in an imported helper. A scorer's file often differs from the trainer's on purpose. |
| Compare the PyTorch calls that `forward` makes | It would catch this case. But it refuses equivalent rewrites, which the manual allows, and PyTorch's own layers make other calls from release to release. A branch in Python on a value still passes. |
| Publish the module itself, by `torch.export` | The complete cure, since a scorer then has no code of its own. It is a new feature, and not every module can be exported. |

No check can decide for all programs whether two compute the same. But the last option avoids the question, so this is an open bug and not a limit.

**Test.** `tests/bugs/modules/changed-forward-passes-beyond-made-up-rows.py`, which is expected to fail.
