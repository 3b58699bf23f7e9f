# A truncated intermediate certificate raised no alert

**Found by** an independent model-run test of operations.

**Symptom** A router's `certificate.pem` ended inside its intermediate. No alert fired, and the router could not connect after its restart.

**Cause** The fingerprint covered only the first certificate, and unchanged fingerprints skipped the verification. The expiry metric ignored the rest of the chain too.

**Fix** Both cover the whole chain. A `ca.pem` that ends inside a certificate is refused as well.

**Test** `TestReloadVerifiesWholeChain`.

**Cost** With intermediates, the fingerprint differs from that of the previous release, so `GenswitchCredentialsDiffer` can fire during an upgrade.
