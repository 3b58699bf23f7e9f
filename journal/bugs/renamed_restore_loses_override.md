# A renamed organization silently lost its override

**Found by** an independent model-run test based on public bug reports.

**Symptom** `shop-copy` had fewer hits than `shop`, whose language was an override.

**Cause** Overrides select organizations by name.

**Fix** Schemes are immutable, so the restore cannot add the name. The response and the command warn, and name the rebuild that adds it.

**Test** `backup.TestRestoreWarnsOfALostOverride`.

**Cost** None.
