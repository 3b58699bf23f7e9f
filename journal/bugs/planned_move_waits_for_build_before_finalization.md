# Before the finalization, a planned move waited for a build

**Found by** an independent model-run check of [the fix for routes](activation_keeps_route_of_failed_backup.md).

**Symptom** A standby at cluster version 1 loaded the named backup, and stayed closed until its build ended. `restore activate` waited too.

**Cause** At version 1 the move replaces the source by one that does not follow, so the standby looks like a plain restore.
5489277e waits there as well, but its `restore activate` ends the wait. That fix had removed this.

**Fix** The controller remembers that the named backup needs no build. Version 1 has no field to store that, so there
`restore activate` also ends the wait of any earlier activation, and warns of the route.

**Test** `backup.TestPlannedMoveWaitsForNoBuildAtClusterVersion1`, and the case of this name.

**Cost** If the controller changes during the move, it waits until `restore activate`. At version 1, a second `restore activate` of a plain restore skips the build too.
