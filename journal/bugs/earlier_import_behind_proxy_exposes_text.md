# Behind a proxy, the previous release's import sent a grant after a withheld edit

**Found by** reading, when withholding was built. The script then showed two leaks.

**Symptom** With another `User-Agent`, a new member read the text that a withheld edit was to replace, and the text that an invalid edit of the stored version was to replace.

**Cause** That importer does not know 424. The router gave it other statuses, but recognized it by the default headers of `net/http`.

**Fix** Neither protection depends on those headers now. A withheld edit has `grant_awaits`, which that importer follows with any status. A line with `refused_edits` selects the earlier rule unless the request has `Genswitch-Withholding: true`, so a proxy that drops the header selects a safe rule too.

**Rejected** The status 400 for every withheld line would need no recognition, but hides the difference that new senders need. A query parameter instead of the header would end a new import at an earlier router.

**Limit** `grant_awaits` had the edit's own version, which [protected nothing](earlier_import_behind_proxy_misses_reused_version.md) if that was the stored one. The earlier feeder is still recognized by its headers; without them it can stall, but its withheld revocations close their registers.

**Test** `router.TestSendersOfTheEarlierRuleAreProtected`, `e2e.TestEarlierImportCanRepeatAnACLAfterAConflict`.

**Cost** One request header.
