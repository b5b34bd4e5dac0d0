# The labels `click.count` and `sale.count` were taken for one

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** A scorer of clicks took up a model of sales, and a job with both labels was refused as having one twice.

**Cause.** Both places compared folded names.

**Fix.** A scorer resolves the old label among the new model's columns. The options refuse only a label that is spelt the same twice. Two spellings of one column are still refused when the header is read, where one loses to the other. [A column is its exact name](../exact-column-names.md) has the rule, and the other places that broke it.

**Test.** `tests/bugs/names/labels-under-two-tables-taken-for-one.py`.
