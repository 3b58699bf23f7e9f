# A certificate for servers alone passed a reload

**Found by** an independent model-run test of operations.

**Symptom** Every process reported the new certificate as valid, and the rotation's last step stopped the cluster.

**Cause** `x509.Verify` checks only `serverAuth` by default, and a start verified nothing.

**Fix** The own chain is verified once for each usage. A process that starts with an invalid one raises the alert. It does not exit, since the cause can be its clock, and it loads corrected files.

**Test** `TestReloadRefusesCertificateWithOneUsage`.

**Cost** None.
