# --param NAME=false switches a module's option on, if the constructor takes it through **options

**Found by** a model acting as an independent tester, at 3b752781. A subclass hands its keywords on: `def __init__(self, **options): super().__init__(**options)`. The base class has `use_price: bool = True`. With --param use_price=false it gets the string "false", which is true. The job exits 0, its report records use_price=false, and the model uses the price. The same happens to `use_price=None`, and to the annotations `None | bool` and `Literal[True, False]`, and to a TOML boolean under [param]. The manual says only "Each --param is an argument of the constructor", and its example gets an int.

**Cause,** as the code then was. python/nightjar/torch/_model.py, _arguments, falls back on str wherever the type's name is not exactly int, float or bool.

**Fix.** Types come from resolved annotations, unions and literals, and behind `**options` from the base classes. Where none is known, `true`, `false` and numbers are refused. A released model is still loaded with the text that it was trained with.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/param-false-arrives-as-true.py`, and `tests/cluster/test_odd_modules.py`.
