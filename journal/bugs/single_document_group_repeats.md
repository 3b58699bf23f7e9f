# The group of a document without a value repeated on a later page

**Found by** a model-run test of paging.

**Symptom** With `group_by`, a document that lacks the attribute was a hit again on the next page once its sort value or score had moved behind the cursor.

**Cause** A cursor remembered the hashes of values, and such a document has none.

**Fix** The router adds a hash of the document's ID to the cursor, and a replica looks that up for a document without a value. Only the router asks for the version, since a cursor of version 1 has no such hash.

**Test** `cursor.TestCursorRemembersDocumentsThatAreGroupsByThemselves` and `search.TestDocumentThatIsAGroupByItselfIsOnOnePageOnly`.

**Cost** It acts from cluster version 2. These groups now take 11 characters of a cursor, and count toward its limit of 10,000, as the manual said of all groups.
