# A conda Python could not read S3 with keys

**Found by** a model acting as an independent tester.

**How it showed.** `nightjar.load("s3://...")` raised "Cannot use sigv4 authentication with path-as-is flag". The module gets conda's libcurl there, release 8.21.

**Cause.** Every signed request set `CURLOPT_PATH_AS_IS`, which newer releases refuse. Only a key with a `.` or `..` component needs it. Unsigned requests lacked it, so such a key in a public bucket reached another object.

**Fix.** The option is set for exactly those keys, signed or not. With conda's libcurl preloaded, the storage contract and a job with spaces, `+`, `&`, `%` and accents in its keys passed against SeaweedFS, which checks signatures.

**Cost.** A newer libcurl still refuses to sign a key with such a component.

**Test.** `tests/bugs/deployment/conda-python-cannot-read-s3.py` and `HttpTest.DotsInAKeyReachNoOtherObject`.
