# Upgraded nodes served a router of 0.1.0

**Found by** an independent model-run test of backups and upgrades.

**Symptom** A router that was not restarted wrote backups that lacked a delete, undid a repair, and ignored a token's attribute list.

**Cause** Connections carried no version, and protobuf ignores unknown fields.

**Fix** Every ALPN name, gRPC's included, has one protocol version. Both sides also offer `h2`, so a peer of another version completes TLS and is
refused with the reason, in the log and in the error of each call.

**Test** `TestEarlierVersionsAreRefused`.

**Cost** Versions cannot be mixed, which the upgrade steps already required. An earlier router does not print the reason, so look in the nodes' logs.
