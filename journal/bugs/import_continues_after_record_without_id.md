# An import must continue after a record without an ID, and expose nothing

This script guards the importer's side of [the fix for a put behind a line without an ID](put_passes_update_withheld_in_earlier_request.md). A dump of whole documents must be imported without that record,
and no later `set_acl` or membership change may publish what it was to redact. [The decision](../lines-without-id.md) has the rule and its cost.
