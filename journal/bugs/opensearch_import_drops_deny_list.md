# An import from OpenSearch dropped the deny list

**Found by** an independent model-run test of public bug reports.

**Symptom** With a deny path that was a multi-field, excluded from `_source` or below an ignored object, denied users found the documents.

**Cause** The check asked for the index's fields, while the conversion read `_source`. It also skipped an ignored object whole.

**Fix** Each search asks for the deny paths in `fields`, and those values join the list. A named `exists` query marks the hits that have an indexed value, and one without any readable value is refused. A rule below an ignored path applies. One sample before the first write, as first suggested, would have missed `copy_to`, normalizers and `null_value`, which change only some values.

On OpenSearch 3.5.0, `_field_caps` reports every path below a `flat_object`, and `fields` returns the whole object for it. Such a path must match a document instead.

**Test** `cli.TestImportFromOpenSearch/KeepsIndexedDenials` and `TestRuleBelowIgnoredPathApplies`.

**Cost** One query for each deny path in every search. If a target of `copy_to` has both a stored and an excluded origin in one document, only the stored one is read.

`fields` proved incomplete. `opensearch_import_drops_copied_denial` replaced the `exists` query, and removed that limit.
