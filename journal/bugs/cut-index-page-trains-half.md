# An index page that broke off was taken for the whole folder

- **Found by:** A model acting as an independent tester.
- **How it showed:** Behind a proxy, half of a night was published.
- **Cause:** Any body was accepted as a listing, and the proxy passed the short page on as complete.
- **Fix:** A page must show its own end: `</html>`, or `</pre>` if it has no `<html>`, or else a stated length. Otherwise it is fetched again, and at last is an error. The model folder's listings go the same way.
- **Cost:** A hand-written index without its closing tag is refused.
- **Test:** `tests/bugs/reading/cut-index-page-trains-half.py`.
