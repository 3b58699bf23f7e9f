# The catalog, the read barrier and one consistent view

## Problem

Three promises meet in a query: a revoked document never shows, an older version never shows, and a
fresh answer lacks nothing. The index lags the log by design, and a standby or half-built generation
can lag by hours, so the index can carry none of them.

## Decision

Generations propose hits and the catalog decides. A query passes the read barrier, pins an immutable
catalog view, and accepts a hit only if the view has the same text timestamp under that ordinal and
the user may read it. Permissions are in no generation, so a revocation costs one log record.

## How a query gets one consistent view

These options were reasoned through, not all built; the numbers below are of the chosen one.

| Option | Why not, or why |
| --- | --- |
| A read-write lock per organization, held for the whole query | Go's `RWMutex` blocks new readers behind a waiting writer. One slow query would stall apply, and so every revocation of the partition and every other query of the organization. |
| Version stamps on catalog entries | Needs old versions of ACLs and attributes to be kept and collected by hand. |
| **Copy-on-write pages** | A view is O(1). The first write after a view copies one page of 64 entries and its path. The garbage collector frees old pages. |

Memberships are in the same view as ACLs. A first sketch resolved the user under a short lock at the
start of the query and took the documents from a view that the indexer had published earlier. That
mixes two instants: a user added to a group just after a document was withdrawn from that group
would read it, although no instant allowed that.

## Freshness

The obvious rule, "wait until the generation has reached my view", does not work. The indexer skips
superseded texts and deletes old entries, so under steady edits it never holds exactly the documents
of a view that it did not choose. The roles are therefore reversed: each indexing round takes a
catalog view, indexes exactly its documents, and publishes the pair. A query uses

1. its own view, if no text changed since the published pair, so that permission and attribute changes never wait; or
2. the next published pair at or after its barrier; or
3. after 60 ms, the newest catalog with whatever the index has, marked `stale`.

## Texts without storage snapshots

A snippet must come from the version in the view. A Pebble snapshot per query takes the database's
global mutex, and would have to be taken atomically with the catalog view. Instead a text is stored
under its text timestamp and never overwritten, and a superseded one is swept 10 s later. A reader
finds exactly the text that its view names, or nothing, in which case the query is retried. The cost
is one marker write and one more delete per edit.

## Replay is a set, not a queue

A generation's position in the log is kept per organization as a bitmap of ordinals whose text
changed, with the timestamp of the oldest change. A billion events on a thousand documents are a
thousand bits, and no generation pins the Raft log. The watermark is just before that timestamp.

A large round waits in a queue, and its documents can change meanwhile. Skipping them would leave a
hole under the watermark, and a document that is edited continuously would stay missing. A queued
task therefore indexes the *newer* text. The round is then no longer exactly one view, so it
advances the watermark but is not published as fresh; the next round finds nothing to do and is.

## No manifest and no delete lists

Segments name each document by key hash and text timestamp, which are the same on every replica. On
load, liveness is derived from the catalog. There is thus no checkpoint to keep in step with the
store, a corrupt or missing file is simply work that is not done yet, and a segment built on one
replica is valid on another. The cost is one hash lookup per indexed document at start.

## The result cache

It is in the replica, behind the barrier, and its key holds the generation, the request (with the
user or principals) and the organization's revision as of the pinned view. A cache in the router
would need its own barrier round trip, which is most of the cost of a cached query.
