# What happens to the lines after an invalid or conflicting one?

## The problem

Up to 5489277e, every valid line was written. To keep a grant from exposing what a failed line was to replace, the router, the importer and the Go client each guessed that line's register and version,
and hid it. Independent tests found twelve leaks in that one mechanism, after several rounds of fixes. A line that is invalid can be invalid in any member, so each guess had a counterexample.
The guesses also needed a memory of invalid lines, so that a repetition would not hide the corrected document, and backups and overload lost that memory.

## Options

| Option | Verdict |
| --- | --- |
| Fix each guess | It had failed after every fix so far. |
| Refuse the whole request | It loses the request's revocations, and one typing error stops an import. |
| Withhold all dependents, transitively | On a prototype, one `NaN` refused 19,902 of 20,003 imported records, and an unrelated invalid put withheld a redaction. |
| Close the register of every withheld line | One typing error locks out an organization that resends its members. |
| Write withheld removals and narrower ACLs | Each leaks in a model: a removal from a denied group is a grant, and so is an ACL that outranks the failed one. |
| **Withhold direct dependents, and close only what they may revoke** | Chosen. docs/failed-writes.md has the rule. |

The router, the partitions and the importer share one implementation, `base/withholding`. The deferral of edits ([deferred-edits.md](deferred-edits.md)) leaked twice, and is deleted.

## Mixtures of releases

| Mixture | Decision |
| --- | --- |
| New router, cluster version 1 | The design proposed to refuse every request with a dependent line until the finalization. That would lose revocations for as long as an upgrade lasts. Instead the router sends a withheld line as the `is_invalid` operation of record format 4, which closes its register. It first reads the register, and omits a line that revokes nothing. Leaving that to the leader [failed during a downgrade](bugs/downgrade_closes_repeated_membership.md). Within one record, a conflict keeps the earlier protection. |
| Around the finalization | The router's map and a partition can have different versions, and format 5 would write an `is_invalid` operation. So a write's record has the format of the router's version. |
| New importer or client, earlier router | A placeholder would protect nothing there. Requests with one have a query parameter that the earlier router refuses. |
| Earlier importer, new router | It does not know 424, and would send a grant after a withheld redaction. It names no version, so the router recognizes the earlier Go client by its default headers, and answers 400, which that importer tracks. [Behind a proxy](bugs/earlier_import_behind_proxy_exposes_text.md), it follows `grant_awaits`. Its `"refused": true` expects a lasting closure, so that fails the request. Hiding the document of every withheld edit would need no such recognition, but one typing error could hide a whole import. |
| Earlier feeder, new router | It repeats a withheld line later, and its outbox orders dependent changes. It also [repeats an invalid row indefinitely](bugs/earlier_feeder_never_sends_withheld_lines.md). So it does [with a conflict](bugs/earlier_feeder_stalls_behind_conflict.md). |
| Checkpoints | Neither release can protect the other's failed records, so each starts again. |

Format 4 is not copied into `store/legacy`, which would have repeated about 500 lines. `register.MergeVersion4` has its differences, and `TestRecordsOfVersion4KeepTheirOutcomes` pins 10,000 seeded records to the digest of 5489277e.

## Found while building it

- An edit can get 429 before an earlier line of its document gets 409. A client would repeat it alone, so statuses are decided after the last record.
- The importer took `"acl": null` for an ACL, which would have let such a put pass a failed ACL.
- The importer let later lines pass a refused edit without a valid version, or with its ACL under another name. Such a line now keeps its position.
- Once a `set_acl` awaited whatever its lists, an import would have hidden every edited document after a plain 429, since it then sends each put's ACL alone. Its lines name their edits in each later grant, so they keep the earlier rule unless the register is closed (`ignores_equal_lists`).

## Checks

A script sent 300 random histories with invalid and conflicting lines to each mixture of real processes, as one request and through both importers. It counted those in which a user read what the source never allowed.

| Node | Router | Cluster version | One request | Earlier importer | New importer |
| --- | --- | --- | ---: | ---: | ---: |
| 5489277e or new | 5489277e | 1 | 7 | 6 | 2 |
| 5489277e or new | New | 1 | 0 | 4 | 0 |
| New | New | 2 | 0 | 4 | 0 |

Each leaking history also leaks with 5489277e alone. Every mixture converged after the corrections. The new importer stopped in about 180 histories at the earlier router, and the earlier one in about 120 at the new router.

## Cost

- The code did not shrink: the rule added 1,133 lines of Go and deleted 993, without tests. About 220 of the new ones, and 110 of later fixes, only serve cluster version 1 and earlier senders.
- A sender that only logs 424 loses valid lines, redactions included, and leaves their registers closed. `GenswitchLinesWithheld` reports any.
- One invalid document withholds its organization's changed memberships. A line without a readable `org` withholds the rest of its request or import.
- A withheld revocation is not acknowledged: a late, older grant can win.
- Nothing protects a later request that omits the failed line.

## What withholding cannot fix

A second CSV header among text columns (`import_takes_unlisted_header_for_row`) stays a row. Withholding starts at a line that fails, and there no line does: the input is
[byte for byte a valid file](csv-one-header.md). To withhold the rows after a doubtful one would need the same guess as to refuse them.
