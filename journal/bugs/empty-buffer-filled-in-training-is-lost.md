# A buffer that starts empty and is filled in training is dropped, and the job does not fail

**Found by** a model acting as an independent tester of [this family's fixes](../pytorch-as-it-is.md). The module takes its scale from its first batch, into a buffer made with torch.empty(0). Changing a buffer must fail the job. It exits 0. The gate's module takes another scale from the rows that it scores, and a scorer's from the made-up rows, so `load` refuses the model that is now current.

**Cause.** find_tensors leaves out tensors without values, and the worker compares only their names. Kind: wrong answer

**Fix.** An empty tensor counts as absent, so filling one fails the job with its name.

**Cost.** Not timed.

**Tests.** `tests/bugs/modules/empty-buffer-filled-in-training-is-lost.py`.
