# A dialog missed changes that keep the epoch and the ID

**Found by** an independent model-run test of the console in Chromium.

**Symptom** A drop deleted a generation that a colleague had resumed, although its card said `paused`. A create dialog rebuilt a generation that was dropped while it was open.

**Cause** A dialog read its sequence when it opened, which counted changes that an outdated card did not show. If that read failed, the dialog repeated it on
confirmation, and then counted every change as seen.

**Fix** The sequence belongs to the displayed view, and a dialog reads none. The route has that of its own response, and the list of generations one that is read right after it.
A change sends the greater. The lesser was rejected: the two are polled separately, so the operator's own last change would be a conflict for up to a second.
`if_epoch` and `if_id` cover what the older of the two shows, except `paused`, which a drop compares with the current value first. A change after that comparison follows the sequence.

**Test** `console.TestConsoleDetectsChangesWithinAnEpoch`. All three steps failed before the fix.

**Cost** One more read of the route a second for each open console. A sequence header on the list of generations would save it.
