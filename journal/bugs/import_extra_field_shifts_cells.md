# A row with too many fields was accepted with shifted cells

**Found by** an independent model-run test of the clients.

**Symptom.** An unquoted delimiter moved an ignored column into the body, or a denied user into `allow`, if the row's last column was empty.

**Cause.** Any number of empty fields beyond the header's was accepted.

**Fix.** A row with more fields than its header is refused.

**Test.** `TestRowsThatCouldBeMisreadAreRefused`.

**Cost.** A file whose rows end with a delimiter needs one at the end of its header too.
