# Two versions of a PyTorch module train one model, if the function that makes it imports its file

**Found by** a model acting as an independent tester, at 3b752781. `nt.train` may take a function. This one picks the network by a --param, and imports its file then, as model registries do. That file is edited while the job runs, and a worker is killed. Its successor runs the new `forward`, is not refused, and goes on with the old one's weights. The job exits 0. With the import at the top of the script, only the old version trains.

**Cause,** as the code then was. python/nightjar/torch/_training.py, train, calls join before `make`. The rule is to import before `join`, but here the library chooses that order, and the user never calls `join`.

**Fix.** The submitter lists the program's files again after `make`. The new ones count for the job's identity and for the gate, and each worker compares its own with them. A worker cannot run `make` before it joins, since the params come with the job. A file that only `forward` imports still has no version.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/module-imported-by-maker-has-no-version.py`.
