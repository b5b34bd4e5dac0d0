# One word in a column of zip codes hid their leading zeros

**Found by** a model acting as an independent tester.

**How it showed.** Training had `02134` and `unknown`. If under 5% of the codes began with a zero, `encode` and `predict` gave the number 2134 an unknown key, and no error. The text `2134` got one at any share.

**Cause.** The width of padded numbers was noted only for a column with nothing but numbers.

**Fix.** It is noted whenever the column has fewer different words than numbers. That leaves out hexadecimal ids, of which some are all digits by chance.

**Cost.** Such a column takes the slower parsing of any padded one. Among as many words as numbers, a typed number is still refused, or taken as it is if under 5% are padded.

**Test.** `tests/bugs/spelling/word-hides-leading-zeros.py`, in which all five spellings got another key before the fix.
