# Jobs fail for state that training is said to have changed, though no scorer's answer depends on it

**Found by** a model acting as an independent tester of [this family's fixes](../pytorch-as-it-is.md). `Cached` counts its calls, and in eval mode keeps its transposed weights in a dict. `Faded` fades a part in during training, and its train() tells the part to stop that for scoring. Both score in plain PyTorch as a new module with their weights does, and 0.4.0 trained them.

**Cause.** StateWatch sets `training` without calling eval(), and excuses only the very part that has its own train(). It also copies only attributes that had changed, so its own call fills the dict. Kind: false refusal

**Fix.** The watch calls the module's own `eval()`, on copies of its attributes, layers' tables and tensors, and then restores them. The watch was itself a fix of this round.

**Cost.** Not timed.

**Tests.** `tests/bugs/modules/state-watch-fails-sound-modules.py`.
