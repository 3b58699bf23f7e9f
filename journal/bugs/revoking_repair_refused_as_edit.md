# A revoking repair had the class of an edit

**Found by** a model-run reading of the code.

**Symptom** A node that refused edits refused the repair of a mistaken ACL, delete or membership too.

**Cause** The handler chose one class for all repairs.

**Fix** A repair without text has the class of a permission change.

**Test** `TestRepairWithoutTextHasThePriorityOfAPermissionChange`.

**Cost** None.
