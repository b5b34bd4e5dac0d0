# With bfloat16=True, a module that works under PyTorch's own autocast crashes every worker

**Found by** a model acting as an independent tester, at 3b752781. The module joins an embedding and a number with nn.Bilinear. Under autocast nn.Embedding gives float32, but nt.Embedding gives bfloat16, and autocast does not convert for Bilinear: "All tensors must have the same dtype". `zeros[mask] = vectors[mask]` fails likewise. The manual says only "Trains under autocast". It needs a processor with bfloat16 instructions, so such a module passes on the others.

**Cause,** as the code then was. python/nightjar/torch/_inputs.py, Batch._gather, makes a plain lookup's vectors bfloat16.

**Fix.** A table gives float32, as `nn.Embedding` does, and the bfloat16 kernels are deleted. The machine of the fix had no bfloat16 instructions, so the script could not show the bug there. A test forces autocast on any processor.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/bfloat16-embedding-fails-float-layer.py`, and `tests/cluster/test_odd_modules.py`.
