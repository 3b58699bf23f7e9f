# SetACL succeeded and wrote nothing after a redirect

**Found by** an independent model-run test of the clients.

**Symptom.** Behind a front end that answers 301, `SetACL` returned no error and the user kept access.

**Cause.** net/http repeats a request as a GET after a 301, 302 or 303. The 200 of the read passed for that of the write.

**Fix.** Every call, also with `WithHTTPClient`, follows only redirects that keep the method. Any other is an error that names its target.

**Test.** `TestOnlyRedirectsThatKeepTheMethodAreFollowed`.

**Cost.** None.
