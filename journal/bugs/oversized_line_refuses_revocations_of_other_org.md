# One oversized bulk line made a small router refuse other organizations' large revocations

**Found by** an independent model-run test of other tests' leads.

**Symptom.** While a router with two cores parsed a line with 5.5 million attributes, bulk requests of 1,000 revocations got 429 after 7.5 s.

**Cause.** Such a router parses one large line at a time, and that line took over 15 s.

**Fix.** None of its own. By reading, [counting a line's items before decoding it](oversized_bulk_line_exhausts_router_memory.md) ended it: parsing now stops after 262,144.

The parser is still shared, so I looked for another slow line. Four organizations each sent one at once, in ten shapes of up to 59 MB: long names, escapes, nesting, one number, one attribute, an ACL, and whitespace among them.
No revocation failed. The slowest took 1.9 s, behind ten million unpaired surrogates, and the others under 0.8 s. A parser for each class would exceed the router's cores, so I added none.

**Test.** The script, and `router.TestMillionsOfJSONItemsAreRefusedInBoundedMemory`.

**Cost.** Those waits remain, for requests of over 64 KiB.
