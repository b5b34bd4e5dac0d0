# A scorer took up a version whose new column its calls lacked

**Found by** a model acting as a tester.

**How it showed.** One small file of a night lacked the new column. Scorers took the version up, and scored every row with that column empty.

**Cause.** One mark, `optional`, meant both that training files may lack a column and that scored rows may.

**Fix.** A second mark, `needed_to_score`, says that scored rows need the column all the same. Of several scored files, one must have it, so the training folder can still be scored. Held-out files of a job may lack it, as before. Older models lack the mark, and score as they did.

**Cost.** A caller who left such a column out must now give it, even if empty.

**Test.** `tests/bugs/input-meaning/column-of-some-files-is-not-required.py`.
