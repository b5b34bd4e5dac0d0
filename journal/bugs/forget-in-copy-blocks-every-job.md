# `forget` in a copied folder blocked every job

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** With `--init base --out live`, where `live` began as a copy of `base`, each job failed as overtaken after both folders were revised.

**Cause.** The job's parent was looked up in `--out`. The copy there had the same id and a later revision.

**Fix.** The comparison is made only if the job took its parent from `--out`: either the names agree, or the job's hold lies there.

**Test.** `tests/bugs/forgetting/forget-in-copy-blocks-every-job.py`.
