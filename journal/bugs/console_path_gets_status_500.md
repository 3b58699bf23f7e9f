# A console path that was not UTF-8 got 500

**Found by** a model-run test that noted nine malformed requests with 500, but not which. The API never sends that status, so I tried the console's paths.

**Symptom.** `GET /console/%ff` got 500.

**Cause.** `http.FileServerFS` treats `fs.ErrInvalid` as a server error.

**Fix.** Such a path gets 404.

**Test.** `console.TestMountServesOnlyItsOwnPaths`.

**Cost.** None.
