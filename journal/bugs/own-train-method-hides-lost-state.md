# A module that overrides train() is published though training changed an attribute that scores need

**Found by** a model acting as an independent tester of [this family's fixes](../pytorch-as-it-is.md). The module fades a branch in over its first ten calls, by a counter. Such a job must fail and name the counter, which is not kept. But the module also overrides train(), to keep a layer in eval mode. The job exits 0, and every scorer has the counter at 0, so the price, which was learnt, counts for nothing. In plain PyTorch the trained module scores with the whole branch.

**Cause.** StateWatch._score never undoes an attribute of a part that has its own train() or eval(). Kind: wrong answer

**Fix.** The watch undoes an attribute and then calls the module's own `eval()`, on copies. So it needs no exception for parts that have one.

**Cost.** Not timed.

**Tests.** `tests/bugs/modules/own-train-method-hides-lost-state.py`.
