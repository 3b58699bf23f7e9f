# May a put with an ACL pass an invalid line without a readable ID?

## The problem

[Withholding](withheld-lines.md) exempted such a put, so that one row without an `id` would not stop an import. The exemption was patched three times: by the stored versions (in the partition, and before the finalization
with two reads for each put), by the versions of the request's earlier lines, and by the versions that those await. It still leaked where 5489277e did not: a redaction got 424, and in the next request a put passed the repeated invalid line.
No router can know of that redaction, so no fourth patch could work. The model never drew a line without an ID, nor a second request after a failure.

## Options

| Option | Verdict |
| --- | --- |
| Require a placeholder for each withheld document | It was the documented workaround. Senders that repeat only the failed line leak. |
| Such a line withholds nothing, as in 5489277e | Never worse than that release, but a redaction without an `id` is published by the next grant. Kept only for the earlier Go client, which cannot resend withheld lines. |
| Keep the exemption behind a request parameter | It keeps all three patches and their reads. |
| The importer reads each later document's versions | A read for each record, and a race with other writers. |
| The importer compares versions with the failed record's | In a dump, each row has its own version, so half of the rows would be withheld. |
| **Delete it from the router. In the importer, a put with an ACL passes a put or a delete without an ID** | Chosen. |

## Why the importer can

It knows every record that has failed or was withheld, also after `--resume`, and no put passes one of its own document. That leaves the record without an ID. If that is a put or a delete of the same document,
a later put with an ACL replaces all that it would have written, as long as the input has each document's versions in order. That does not hold for an attribute update or an awaited version, nor for a `set_acl`
in a source whose puts repeat an old ACL. So those withhold everything. The importer refuses a record without an ID itself, and gives each dependent record a placeholder of that record's own document.

## Checks

`ingest.TestNoLinePassesAnInvalidOneThatLaterRequestsRepeat` sends three requests, and fails with the exemption. `transfer.TestImportOfARecordWithoutIDShowsOnlyWhatTheSourceAllowed` fails if a put may pass any record without an ID.
Its first counterexample was the model's own: it lacked the closure of a withheld membership.

## Cost

- A bulk request loses all later edits of the organization until it is corrected. They close only the ACLs that they narrow.
- An import whose input has a document's versions out of order writes the older put although the newer one has failed, as in 5489277e.
- Other records are still withheld. A put without an ACL passes only a valid JSON put that lacks its `id` and has no ACL either: after malformed JSON, the importer would have to guess that.
