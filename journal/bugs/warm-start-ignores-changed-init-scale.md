# A warm start silently ignores a module's new init_scale

**Found by** a model acting as an independent tester, at 3b752781. The first night has nt.Embedding("site", 1, init_scale=0.5), so unseen sites score as noise. The user mends that with init_scale=0, and trains the next night with --init. It exits 0 with no note, and its report's module says init_scale 0. But new and unseen sites still get noise of deviation 0.5, in training and in nt.load, and so on every later night. For a [[matrix]] the same change is refused.

**Cause,** as the code then was. src/learn/models/inherited_matrices.cc, SettleNoise, refuses another scale only for CUSTOM, and puts the parent's in its place for all others. src/job/module.cc, ModuleChange, leaves it out.

**Fix.** The change is refused, with the table's name and the value to keep.

**Cost.** See [the family's](../pytorch-as-it-is.md#cost).

**Tests.** `tests/bugs/modules/warm-start-ignores-changed-init-scale.py`.
