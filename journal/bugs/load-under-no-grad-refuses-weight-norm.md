# `nt.load` refuses a module's own model when it is called under torch.no_grad() or inference_mode()

**Found by** a model acting as an independent tester of [this family's fixes](../pytorch-as-it-is.md). The module has a layer under nn.utils.weight_norm, and its scoring function has the usual @torch.no_grad(). The code is the one that trained, but load says that it is not.

**Cause.** _tensors.py takes a plain tensor without a grad_fn for a constant, and Model runs the constructor in the caller's grad mode. So any tensor computed from a parameter does it. Kind: false refusal

**Fix.** The constructor always runs with gradients on, and it and the loading run outside inference mode.

**Cost.** Not timed.

**Tests.** `tests/bugs/modules/load-under-no-grad-refuses-weight-norm.py`.
