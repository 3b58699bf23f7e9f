# Tokens and their revocation

## The problem

Three requirements pull against each other. Authorizing a request should cost about a microsecond. Queries and edits go on without the
control group, so tokens must too. And a revoked token must stop working on a router that is cut off from the control group, which cannot
tell that case from a control group that is down.

## Options

I built and measured only the last. The others were rejected by argument.

| Option | Why not |
| --- | --- |
| Ask the control group on each request | A round trip for each request, and no service without it. |
| Signed tokens and a list of revoked IDs in the cluster map, trusted forever | A router with an old map accepts a revoked token without bound, and it may well still reach data nodes. A list that loses an entry fails open. |
| The same, with a lease from the control group | Safe, but all scoped tokens stop a few seconds after the control group does. A flag to choose between the two only hands the problem to the operator. |
| Replicas check the token behind their read barrier | Exact and without a wait, but it adds a field and a check to every data call, and covers no endpoint that a router answers alone. |
| **A lease from any one partition** | Chosen. |

The configuration already reaches every partition, with a revision, and the controller can wait for that. A revocation advances the revision. A
router reads the revision of any partition behind its barrier, waits until its own map has that revision, and may use the map for 3 s from the
*start* of that read. The revocation waits for all partitions and then for 3.1 s, which outlasts every lease that an earlier revision granted. A
router that reaches no partition could not serve data anyway, so the safe behaviour needs no switch.

The price: a revocation took 3.14 to 3.15 s (three runs of the command, the last two being retries), and returns 503 while any partition lacks a
majority. A router makes one read a second while scoped tokens are in use, and none otherwise. The first search on a router without a lease
took 5.9 ms after its TLS handshake, and the next two 3.1 ms (one trial, shared machine, which includes opening connections to nodes).

3 s is a judgment, not a measurement: renewal starts at 1 s, which leaves 2 s for an election, and a second partition is asked after 100 ms.
`bench rebuild` with a registered token (10,000 documents, 4 cores, shared machine) had no failed request among 20,319, while five other tokens
were created and revoked. No run has put scoped tokens under overload, where a lease that lapses would turn requests into 503s.

## The registry

It lists valid tokens, not revoked ones, so a forgotten record denies, and revoked records can be dropped. The claims hold the map version that
first had the record. A router with an older map accepts the token on its signature, so creation need not wait for propagation.

Each change sends the whole registry to every process, hence the limit of 1,000. That is far too few for a token for each end user. User
tokens therefore carry their issuer's ID with narrower claims, and are not stored. They cannot be revoked singly; registered tokens that are
bound to a user can.

## Cost

`BenchmarkAuthorization` in `internal/router`, with 1,000 registered tokens, three runs on a shared machine at a load average near 20: a user's token 1,241, 1,253 and 1,949 ns with 7 allocations;
the root token 242, 262 and 515 ns; the metrics of a search 96, 100 and 110 ns. A cache of verified tokens could save most of the first figure. I did
not build one, since a search costs milliseconds.

## Leaks that the endpoint table alone would have left

- `GET` of a document without `?user=` skips the ACL. Only the admin role may do that.
- The same response holds the ACL, which names other users. It is removed for the search role.
- Admission charges a bulk request to the organization in its first line, before any line is authorized. A token could have used up the share
  of another organization.
- Bulk gained lines that erase an organization. The write role has a list of allowed operations, so they needed the admin role without a change.
  They did bypass the audit log at first.
- Elsewhere in the API, `null` means absent. For `orgs` and `user` that would turn an unset variable into a token for everything.

To check the end-to-end tests, I planted four defects together: no check of bulk lines, no check of a bound user, no wait after a revocation, and
a debug line with the query. Each produced failures of its own.

## Plain HTTP and metrics

`--allow-plain-http` is off because a bearer token on an unencrypted network is as good as published. It exists for routers behind a proxy that
ends TLS, and for benchmarks on a private network.

Metrics have a port of their own, so that Prometheus needs no token and a load balancer does not expose them. Cluster and generation metrics come
from the control leader only. From routers, 300 of them would each survey every node at every scrape.
