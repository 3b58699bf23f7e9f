# Two limits of the exports of earlier releases

## An export under writes is no cut

Releases up to a47f7d4 copied the change feed, which has only the last write of each register. With writers that redact a text, publish it, and edit it further,
the eighth export of 0.1.0 had the secret text and the public ACL. After its restore, a stranger read the text. The case is `earlier_export_publishes_text_before_redaction`.

No restore can fix that, because two histories give the same file:

| | Writes | The restore must |
| --- | --- | --- |
| A | Text 1, text 2, a public ACL, and text 3 after the export's end | Hide text 1, which was never public |
| B | Text 1 and a public ACL | Serve text 1 |

In A, the export has read text 1 on an early page. Text 3 has moved the register beyond its end, so text 2 is on no page. Positions are clocks, so no gap shows the missing write.
Hiding every document whose ACL is later than its text would break B, which is the usual way to publish. The next increment has text 3, but the same flaw at its own end.
So the remedy is outside the file: the source's changes since the export's start, or an export of the current release. The case stays an expected failure.

## A replayed reset no longer supersedes a later change

[A review](second-review.md) noted that a copy which had replayed a reset under 0.1.0, and was upgraded before the rest of that import, would take the following change for superseded.
That was tried on the real binaries: 0.1.0 replayed a put and a `reset_acl`, and was upgraded before the `set_acl`.

| The remaining line, sent by | Result |
| --- | --- |
| A bulk request with its `position`, or `import` | Refused, with the advice to use `restore` |
| `restore` into that cluster | Refused, since it has data |
| An ordinary write | Applied |
| `restore` of the whole file into an empty cluster | The right ACL |

No request replays a line any more, so nothing is lost silently. The revocations that 0.1.0 itself superseded are [another matter](bugs/k1_delete_superseded_under_old_release.md), for which no fix is possible.
