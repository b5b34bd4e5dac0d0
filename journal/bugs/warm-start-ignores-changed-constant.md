# A warm start silently throws away tonight's value of a buffer, frozen parameter or plain tensor

**Found by** a model acting as an independent tester, at 3b752781. A module caps a price at `self.cap = torch.tensor(cap)`. The first night has --param cap=100. The second has --init and --param cap=200. It exits 0 with no note, and its report records cap=200. But its workers trained with 100, and nt.load gives a module whose cap is 100. So prices of 100 and 120 still score the same, on every later night too. The same holds for an edit of the constant in the code, and for a frozen table that the constructor reads from a newer file. In PyTorch, load_state_dict leaves a plain tensor and a buffer with persistent=False as the constructor made them.

**Cause,** as the code then was. src/job/module.cc, ModuleChange, compares only a constant's type and shape. With --init, src/cli/submit/submit.cc drops the described values, and InitialWeights imports the parent's.

**Fix.** The submitter compares tonight's constants with the parent's stored ones, which also works for released models. If one differs, it asks the program again, in a new process and under the seed of the series' first night. A constant that comes out the same twice, and is not the parent's, is refused by name. Two constructions in one process would have taken a global that is drawn at import for fixed.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/warm-start-ignores-changed-constant.py`, and `tests/cluster/test_odd_modules.py`.
