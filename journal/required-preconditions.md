# How can a late control request never undo a later one?

**Problem.** A request without `Genswitch-Sequence` or `if_epoch` counted as issued when it reached the router's machine. A proxy that held a cutover until
after its retry and a rollback therefore switched the route again. No server can tell that request from a new one: their bytes are equal.

| Option | Result |
| --- | --- |
| Infer the time of issue from `TCP_INFO` and the ages of command records (the previous design) | Covers a paused router, but not a proxy. It took up to eight calls for one request, and compared clocks. Deleted. |
| Refuse any cutover for some minutes after a rollback | Only bounds the delay, and blocks an intended cutover. Not built. |
| Require a precondition, except for a rollback | A late rollback would undo a later cutover. Not built. |
| **Require one for every control change, and return the current values in the 428** | Chosen. A rollback with curl takes one more call. The command and the console take none. |

## `if_epoch` alone is not enough

The first plan accepted any request with `if_epoch`. Reading the conflict rules gave the first counterexample below, and a model-run review the others.

| Sequence of events, all within one epoch | Rule |
| --- | --- |
| A rollback cancels a gate, or finds the route rolled back, and succeeds. A delayed attempt of that cutover then switches. | A cutover without the header gets 428 if a command that conflicts with it has succeeded since the epoch began. |
| `g2` is dropped and created with another scheme. The delayed cutover activates it. | The same. |
| A drop's retry succeeds, and `g2` is created again. The delayed drop deletes the new build. | A drop without the header also needs `if_id`. |

Raising the epoch for a rollback without a switch would close the first row too. It was rejected because a repeated `genswitch rollback` is documented to change
nothing, and because it would also cancel cutovers to other generations.

## The console

The drop dialog fixed `force=true` when it opened, and read the sequence only on confirmation. In Chromium, the previous code deleted a generation that had
meanwhile become the rollback target. Pause and resume sent no ID, so they could act on a successor with the same name.

Sending the sequence of the last poll was the first idea. But the route and the generations are polled separately, so a dialog that opens within a second of the
operator's own change would be refused. Instead each displayed fact is a precondition (`if_epoch`, `if_id`), and a dialog read its sequence when it opened.
That left [two gaps](bugs/console_change_within_an_epoch.md), so the sequence now comes from the polls after all.

No command shows a view and then waits for a confirmation. `rebuild --cutover`, the only one that switches long after it starts, already sent all three preconditions.

**Tests.** `TestLateCommandsUndoNothing`, `TestControlChangesRequireAPrecondition`, `TestRouteListsConflictsThatTheEpochDoesNotShow`, `TestConsoleNeverActsOnAnOutdatedView`.
