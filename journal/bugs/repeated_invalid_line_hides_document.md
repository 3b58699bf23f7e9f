# A repeated invalid line hid its corrected document

**Found by** an independent model-run check of invalid lines.

**Symptom** A bulk request with invalid lines and their corrections was sent twice, and the documents were then hidden.

**Cause** Once its correction was stored, the invalid line looked like a reused version.

**Fix** At first, a document [remembered the hashes of its invalid lines](../refused-lines.md#what-an-independent-check-found). Now an invalid line [changes nothing, and withholds the dependent lines](../withheld-lines.md).

**Test** The script.

**Cost** The withheld lines must be sent again.
