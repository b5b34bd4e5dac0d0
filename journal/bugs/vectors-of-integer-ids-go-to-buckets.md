# Vectors for integer ids went to the buckets of a number

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** A file of vectors for 5,000 ads was refused for a key that was given twice. One for three ads was taken, and none of them got its vector.

**Cause.** Such ids are read twice, as the number `ad` and as the category `ad.value`. `from` went by the feature's name, and so chose the number.

**Fix.** The file's column is resolved to a column of the input, and the values go to that column's category or list. A column that is only a number or a time is refused, with a message that names `--categorical`.

**Test.** `tests/bugs/names/vectors-of-integer-ids-go-to-buckets.py`.
