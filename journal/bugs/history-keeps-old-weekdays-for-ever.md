# A series that began with a history never forgot old weeks

**Found by** a model acting as an independent tester. It came with c0db6c03, and no release has it.

**How it showed.** Weekends rose after ten weeks. Five weeks later they scored 0.78 of their clicks, where ca09daa0 was within 2%.

**Cause.** The oldest stretch is dropped once its values have had over six turns. A history's stretch has only dates and no values, so it stayed, and with it up to 2,048 later ones.

**Fix.** A history is dropped when the stretch after it can be.

**Cost.** Not measured.

**Test.** `tests/bugs/days/history-keeps-old-weekdays-for-ever.py` failed without the fix.
