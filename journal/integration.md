# API types and the PostgreSQL example

## Types

The client, the router and the cluster status each declared the API's bodies. They are now in `api`, and the client keeps its names as aliases.

The router cannot use every public type as it is. `limit: 0` must differ from no limit, and changing `Limit int` to a pointer would break programs. So a router type embeds the
public one and shadows such fields. Writes keep their own types, since every field is converted while it is decoded: a version may be a string, and lists stop at their limit.
A test compares their names.

Generating the OpenAPI schemas from the types would need a tag language for enumerations, limits and unions. The description stays a file, and a test compares each
property's name and type with the Go field, through all nested types.

## Versions for a database

With `now()` as the version, the example's test fails as predicted: a transaction that starts first and moves a ticket to another team after a later comment leaves the old ACL in place.

| First idea | Why not |
| --- | --- |
| A `pending` flag in the version's row, in place of an outbox | The feeder's update waits for the application's open transactions, and causes serialization failures in them. |
| A backfill that raises each version | It locks many rows, and deadlocks with writers. A key without a row now has version 1, so the backfill locks none. |
| The document in the outbox entry | A trigger that builds it must first hold the key's lock, and it copies a long thread for each comment. |
| Skipping a line that is refused | It can carry a revocation. The feeder deletes the document. |
