# An index page with absolute links listed as an empty folder

**Found by** a model acting as an independent tester, from the code.

**How it showed.** A page that links to `/logs/a.csv` listed nothing. Beside another source, such a folder was left out with exit code 0, and like any empty folder it was not mentioned.

**Cause.** Only relative links in a lower-case `href` counted. Only input without any rows was reported.

**Fix.** A page without relative entries is refused if it has anchors that lead directly below the folder. Following them [lost rows](absolute-folder-link-read-as-file.md). A folder without files beside others is named in a warning. It is no error, because an hour may have had no rows, and `--data day/*` must then still train.

**Cost.** Absolute links beside relative ones are still taken for a menu. A page in yet another form, as one made by a script, still lists as empty, now with the warning.

**Test.** `HttpTest.RefusesAnIndexPageWithOnlyAbsoluteLinks` and `test_train_errors.py::test_an_empty_folder_beside_data_is_named`.
