# A module with state outside its attributes was published

**Found by** models acting as independent testers.

**How it showed.** A warm-up counted its steps in a closure, in an object with slots, or four dicts deep. The job exited 0, and its scorer had the count 0: a loss of 0.666, where 0.56 was due. With the count in a global or in the class, or with the first batch's mean in a global, the gate passed a model that `load` refused.

**Cause.** The watch walked attributes, and no walk reaches every place where Python can keep a number.

**Fix.** At each look, a worker repeats [its first trial](set-order-differs-between-workers.md), with the same made-up rows and parameters. Other scores can then only come from state that is not kept, or from a generator of the module's own. 32 more calls tell those apart: the change must be over four times the largest between two calls.

The submitter also scores other rows before its trial, so that what a first batch leaves behind differs between it and the workers.

**Left.** The trial says nothing if `forward` fails on made-up rows, or if the state changes few of them. Only a number in a global or a class is named.

**Cost.** Each look now calls `eval()` and scores 16 rows, even if no attribute has changed. A job whose module holds a dict of 2 million words took 151 s at first, and 77 s without the fix. Once a trial no longer sketched what it only copies, it took 50 s against 56 s. Each is one run on a busy machine.

**Test.** `tests/bugs/modules/state-outside-attributes-is-lost.py`, which failed without the fix.
