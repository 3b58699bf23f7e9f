# `strip_html` indexed a tag after a word, and dropped a comparison after a tag

**Found by** a model-run review of [an earlier fix](strip_html_drops_comparison_after_space.md).

**Symptom** `noreferrer` found `See <a href=/vpn rel=noopener noreferrer>Billing</a>`. `holds` did not find `<p><em>load</em> <p holds > 0</p>`, nor `retries` `<code>if status <code then retries > 0</code>`.

**Cause** The byte before the `<` decided, and any later end tag counted. In every reported comparison, that end tag belongs to another element.

**Fix** A tag with more plain words than values needs an end tag that no other start tag needs: the depth of its name must return to 0 after it (`isBalanced`). The byte before it no longer matters.

**Test** `TestTagWithPlainWordsNeedsAnEndTagOfItsOwn`, `TestBalancedTagsAndOrdinalsHaveANewVersion`.

**Cost** Generations with `strip_html` are indexed again at the upgrade, also from 954f6d7. After an unclosed `<p>`, `<p i18n>` is text, as in 6ac343d.

**No exact rule exists** `<p>load <p holds > 0</p>` is one paragraph with a comparison, and also valid HTML for two paragraphs, the first with its optional end tag omitted. The bytes are the same, and `holds` is visible
in only one reading. The analyzer keeps it, since a further hit costs less than a lost one.
