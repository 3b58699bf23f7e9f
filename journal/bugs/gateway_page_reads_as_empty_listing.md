# A gateway's page with status 200 counted as an empty listing

**Found by** a model's reading of the code, and then reproduced on processes.

**Symptom** `backup create` succeeded without removing an erased organization's lines. The same page could hide an erasure from a restore, or pass for a successful write.

**Cause** The S3 library decodes any well-formed XML as a listing, whatever its root element, and ignores the body of a write's response.

**Fix** A response with status 200 whose body starts like HTML is a failed request, which the library repeats. `Content-Type` does not decide, and no root element is required of a listing, since either could refuse a service that works today.

**Test** The HTML cases of `repository.TestBucketsKeepTheirContractOnFaultyStorage`, and the case of this name.

**Cost** None. A page that is neither HTML nor XML already failed as a listing, but still passes for a write until `backup verify`.
