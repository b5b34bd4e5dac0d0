# Sound nights were refused when a column had only stood for another

**Found by** a model acting as an independent tester. A good campaign moved from one device to all, and every later night was refused because the labels no longer depended on the device.

**Cause.** A check for columns on the wrong rows judged each column's link to the label alone. Sound nights lose such links too, as does a weekend on which two devices click alike.

**Fix.** The check is gone. Asking for a worse loss as well would not do: a first night's loss is no measure for the second, and the weekend's loss is truly worse.

**Cost.** Without `--eval`, a few columns on the wrong rows can pass again: `tests/bugs/gate/shuffled-columns-pass.py`.

**Test.** `tests/bugs/gate/retargeted-campaign-refused.py`, which failed before.
