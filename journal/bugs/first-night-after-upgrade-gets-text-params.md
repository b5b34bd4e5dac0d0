# A job fails after all its training if it has a --param of a new kind and follows a model of 0.4.0

**Found by** a model acting as an independent tester of [this family's fixes](../pytorch-as-it-is.md). The module now has an argument of type Path. Workers train with a Path. But to score the previous model for the gate, they give the same constructor the text. It raises, in every attempt. An Enum, or a number whose type comes from the base class, is text there too. The model is in tests/released/0.4.0-subsets.tar.xz.

**Cause.** Model picks the parser of tonight's params by `typed_params` of the job whose weights it gets. Kind: false refusal

**Fix.** The parser is chosen once, by the job that the params are of. The fix of params' types had caused this.

**Cost.** Not timed.

**Tests.** `tests/bugs/modules/first-night-after-upgrade-gets-text-params.py`.
