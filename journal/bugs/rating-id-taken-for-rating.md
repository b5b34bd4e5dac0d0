# `rating_id` was taken for the rating

- **Found by:** A model acting as an independent tester.
- **How it showed:** The model learnt the table's key.
- **Cause:** `id` was tried after the word of every role.
- **Fix:** It is tried only for the user and the item.
- **Cost:** None.
- **Test:** `tests/bugs/columns/rating-id-taken-for-rating.py`.
