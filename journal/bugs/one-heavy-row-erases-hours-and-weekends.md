# One heavy row erased the levels of hours and weekends

**Found by** a model acting as a tester. After one click of weight 1,500, Saturday's evening scored 1.46.

**Cause.** All cells of the level table shared one dispersion, and that row made it about 100.

**Fix.** Each cell has [its own allowance for weights](../chance-and-the-probe.md#the-dispersion-has-two-parts). Only the part that comes from amounts is shared. That evening now scores 0.99.

**Test.** `tests/bugs/levels/one-heavy-row-erases-hours-and-weekends.py`.

**Cost.** A weighted job has two counters for each cell instead of one.
