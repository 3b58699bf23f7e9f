# An error document with status 200 counted as an empty listing

**Found by** an independent model-run check of the recovery fixes. Only a mock is known to answer so.

**Symptom** That of [a gateway's HTML page](gateway_page_reads_as_empty_listing.md).

**Cause** That fix refused only HTML.

**Fix** It also refuses the root element `Error`.

**Test** A case of `repository.TestBucketsKeepTheirContractOnFaultyStorage`, and the case of this name.

**Cost** None.
