# `strip_html` indexed scripts and dropped prose

**Found by** an independent model-run test of the search engine.

**Symptom.** The content of `<script setup>` was found, and the text from `a<b and mode='fast'` to the next `>` was not.

**Cause.** A tag with an unknown attribute without a value was markup exactly if it also had any quoted value.

**Fix.** Such a tag is markup if it starts with a quoted value, or has two of: a name of several letters, a value for each plain word, and an end tag. This
remains a heuristic, since the input is ambiguous.

**Test.** `TestPlainTextSurvivesHTMLStripping`, `TestUnusualMarkupIsStripped`.

**Cost.** Generations with `strip_html` get a new analysis version, and are indexed again at the upgrade.
