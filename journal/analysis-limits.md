# Two reports about analysis that need no change

## Prefixes with combining marks

[A review](second-review.md) found 8 of 6,489 prefixes that `simple` answers and the presets did not. `fold_unicode` has since got its variants that end in `*`, but the report stayed on the list of known issues.

A new run compared `simple` with each preset on 13,538 prefixes of random texts of up to four letters, marks and joiners of several scripts. Every prefix that a preset missed had U+FE0F in its text.
Those that were printed were that invisible presentation selector alone, before a word: `simple` takes it for the word's first letter, and `words` indexes the word without it.
Such a query is no prefix of a word, and the index has no trace that it could match. `search.TestPresetsFindThePrefixesWithCombiningMarksThatSimpleFinds` keeps the rest of that run.

## A literal `<p` under `strip_html`

Without a `content_type`, `strip_html` drops `holds` from `<p>load <p holds > 0</p>`. Those bytes are also valid HTML, in which `holds` is an attribute that no browser shows, and nothing in a text tells which was meant.
Both readings were tried, and each was reported as a bug: [a dropped comparison](bugs/strip_html_indexes_bare_tag_after_word.md) and [an indexed tag](bugs/strip_html_indexes_tag_after_unclosed_tag.md).
Indexing both is the second bug again. So no rule on the bytes is a fix. The document's `content_type` decides it exactly: as `text/plain`, that text finds `holds`.
