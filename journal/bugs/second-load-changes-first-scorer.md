# Loading a model changes the scores of an earlier scorer whose eval() has folded its weights

**Found by** a model acting as an independent tester of [this family's fixes](../pytorch-as-it-is.md). The module folds each BatchNorm into the layer before it, once, in eval(). A service loads the model, scores a row, and loads the model again, as it would a new version or another series. The first scorer then gives that row another score, with no error. A scorer must keep what it loaded.

**Cause.** Model.serve knows its tensors by the addresses that they had in the constructor. Folding frees those, and a later module gets one. The first then thinks that its weights were overwritten, and loads the unfolded ones into the folded layers. Kind: wrong answer

**Fix.** A model holds on to the tensors and storages that it was made with, so no other can get their addresses. The shared loader had caused this.

**Cost.** Not timed.

**Tests.** `tests/bugs/modules/second-load-changes-first-scorer.py`.
