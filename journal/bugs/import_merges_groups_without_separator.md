# Two groups without a separator were read as one

**Found by** a review of the fixes to the import.

**Symptom** `group:internsgroup:vendors` in `deny` denied nobody.

**Cause** `group:` after a letter was allowed, for names such as `Workgroup:Sales`.

**Fix** It is refused, as are `user:` and a final `everyone`. Only `allow` keeps an exception, for a few usual words, since a misread name grants nothing.

**Test** `TestPrincipalsWithoutASeparatorAreRefused`.

**Cost** To deny `group:Workgroup:Sales`, the cell must be a JSON array.
