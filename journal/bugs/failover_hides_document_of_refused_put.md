# After a node's failure, a refused put hid its document although its lists were unchanged

**Found by** a review of the tests: `TestRefusedEditsHideNothingWhilePermissionsAreUnchanged` had stopped injecting unknown outcomes. The earlier test was right.

**Symptom** In the model, the document stayed hidden until the put's retry. At 5489277e it stayed readable.

**Cause** After an attempt with an unknown outcome, the router forced the put's ACL to be written, only so that the item could have `acl_result`. In record format 5, a written ACL awaits its put whatever its lists.

**Fix** The ACL stays optional. If the leader omits it after such an attempt, the put gets 503, since that attempt may have written it.

**Rejected** Writing it without awaiting: it would outrank a late, narrower ACL, and expose that one's text.

**Test** That test, with all faults again.

**Cost** A revocation that the lost attempt wrote has no `acl_result`.
