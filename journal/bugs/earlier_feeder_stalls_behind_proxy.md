# Behind a proxy, one invalid row stalls the previous release's feeder

**Found by** not recorded.

**Symptom** The proxy replaces `User-Agent`. The valid rows behind an invalid one are not written until the feeder is upgraded.

**Cause** A router [exempts that feeder](earlier_feeder_never_sends_withheld_lines.md) from withholding, and recognizes it by its headers.

**Fix** Open: no fix is possible. [Its request then equals one whose later lines must be withheld](../write-limits.md).

**Test** The script, an expected failure. Its control connects to the router directly.
