# Mistakes of clients and operators

## Permissions that failed open

Removing a member from `group:fin`, in place of `fin`, was `applied` and revoked nothing. The same kind: `user:bob` as a user passes `deny: [user:bob]`,
`group:group:fin` in a deny list matches nobody, and `"acl": null` keeps the old ACL. All are now 400. Version 0.1.0 stored such IDs, and they must stay restorable and removable.

| Option | Result |
| --- | --- |
| Strip the prefix | It merges two registers with unrelated versions, and can grant what a stored `group:fin` never did. |
| Allow the removal if that membership exists | A read before each such write, and still silent if both spellings exist. |
| **Refuse, except in lines of the feed and in a removal with `verbatim=true`** | Chosen. Old backups already have `position` in every line. |

## Descendants of a token

Revoking them always would break rotation, in which a token creates its replacement, so it is a parameter. A full registry deletes revoked records, which would cut the
chain, and a list of all ancestors would grow with each rotation. So a deleted record passes its children to its parent. The control group also refuses a creation by a revoked
token, since a request that was authenticated earlier could otherwise add a descendant afterwards.

## A paused router

`rollback` took 60 s, the timeout of one attempt.

| Option | Result |
| --- | --- |
| A short timeout | A cutover may take 30 s, and a bulk request longer. |
| Send to a second router after a delay | It doubles long requests and the load of an overload. |
| **After 1 s, probe `/readyz`; leave if it fails within 2 s and another router passes** | Chosen: 3.08 s in both runs that met the paused router. Later calls skip it. |

The abandoned request stays in the paused router's socket, and could roll back a later cutover when the router resumes. Changes of generations therefore use
`Expect: 100-continue`, so the body has not been sent, and the drop command names the generation's ID. A router that pauses after reading the body could still apply it late, so the client also sends `if_epoch`.

## The console

Its warning needed a failed request, and a paused router fails none. Staleness now comes from a timer. The browser test's intermittent failure was a real fault: a card kept the old
route until the list of generations arrived, so a dialog opened right after a switch sent the old epoch.
