# Lines that lacked a word before their count hid their clicks

- **Found by:** A model acting as an independent tester.
- **How it showed:** Twenty lines `s1,90000,4000,0` under `site,ad,n,click,sales` held 80,000 of 97,000 clicks, and the night was published.
- **Cause:** Each could also be a line with the ad `90000` and no click that was torn off before its sales.
- **Fix:** That of [short-line-after-words-hides-clicks](short-line-after-words-hides-clicks.md).
- **Cost:** The same.
- **Test:** `tests/bugs/damaged-lines/short-line-before-count-hides-clicks.py`.
