# Searches with too many ranges took a router past 2 GiB

**Found by** an independent model-run test of access and limits.

**Symptom** 96 searches of 1 MiB, each with 349,000 `{}` in `ranges`, did it with a user token. Valid filters, empty cursors and a restore line's empty principals had the same effect.

**Cause** Three bytes of JSON can become a hundred when decoded. Limits on counts were checked afterwards, and admission charged only the body.

**Fix** One scan counts the members and elements of a body or line. Over 262,144 are refused before they are decoded, except in a comparison. Searches, analyses and admin requests reserve 128 bytes for each. A node charges a long filter like a long query.

**Test** `router.TestMillionsOfJSONItemsAreRefusedInBoundedMemory` and `router.TestSearchesAreChargedForTheirDecodedBodies`.

**Cost** A further pass over the body. An organization runs about 12 searches at once on a router if each has a filter of 130,000 values. A limit for each field was not chosen, since every new field would need its own.
