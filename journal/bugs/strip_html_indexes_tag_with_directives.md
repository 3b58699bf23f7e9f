# `strip_html` indexed tags with several directives

**Found by** an independent model-run test of the fixes to the clients and the search engine.

**Symptom.** `<a pButton pRipple href="...">` and `<input matInput ngModel name="...">` were indexed as text.

**Cause.** The [rule for unknown attributes](strip_html_misclassified.md) needed two of three signs, but `a` has no long name and `input` no end tag.

**Fix.** A tag is also markup if it ends with a quoted value, or if only directives such as `matInput` precede its first. In a link, or an element of several letters
that may lack its end tag, one value of a known attribute outweighs any number of plain words.

**Test.** `TestUnusualMarkupIsStripped`, `TestPlainTextSurvivesHTMLStripping`.

**Cost.** None.

**Failed attempts.** None was built. Counting every void element as closed was rejected, since it drops `<link to page>`.
