# A module that 0.4.0 published loads with the same code and no error, and scores far worse

**Found by** a model acting as an independent tester of [this family's fixes](../pytorch-as-it-is.md). Its constructor has the usual loop, xavier_uniform_ over self.parameters(), and then draws a list of index tensors from PyTorch's generator, which the manual of 0.4.0 says is seeded for that. tests/released/0.4.0-subsets.tar.xz holds the program, and the models that 3b752781 trained with it.

**Cause.** each table now has the parameter `handle`, so the loop draws more, and all later draws change. A model of 0.4.0 has neither sketches nor made-up rows to show that. Kind: wrong answer

**Fix.** The handle is empty while the constructor runs, so initializing it draws nothing. It gets its row of zeros afterwards. The fix of frozen tables had caused this.

**Cost.** Not timed.

**Tests.** `tests/bugs/modules/upgrade-shifts-constructors-draws.py`.
