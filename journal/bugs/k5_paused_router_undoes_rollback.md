# A cutover that waited in a paused router undid a rollback

**Found by** an independent model-run test of generations.

**Symptom** A cutover without `if_epoch` was repeated on another router and rolled back. The first router resumed, and switched again.

**Cause** The request had no precondition, and looked new to the router that read it.

**Fix** The router asks the kernel when the request arrived (`TCP_INFO`), and the controller returns the sequence of that age from [the command
history](refused_drop_applies_later.md). A delay before the router's kernel, as in a proxy or a suspended virtual machine, cannot be told from a new request.
Only the `Genswitch-Sequence` header or `if_epoch` covers that, and the Go client sends both.

**Test** `e2e.TestLateCommandsUndoNothing`.

**Cost** One system call for each control request without the header.

**Rejected** Refusing all changes for some seconds after a detected pause. The pause can be under half a second, so a loaded router would refuse rollbacks.
