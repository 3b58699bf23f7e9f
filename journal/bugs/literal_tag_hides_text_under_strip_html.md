# `strip_html` takes a literal `<p` for markup

**Found by** a model's reading.

**Symptom** Without a `content_type`, `<p>load <p holds > 0</p>` is not found by `holds`.

**Cause** Those bytes are also valid HTML, in which `holds` is an attribute.

**Fix** Open: no fix is possible. [Both readings were tried, and each was reported as a bug](../analysis-limits.md#a-literal-p-under-strip_html).

**Test** The script, an expected failure. Its control declares `text/plain`.
