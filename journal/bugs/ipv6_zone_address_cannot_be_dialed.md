# An IPv6 address with a zone could not be dialed

**Found by** an independent model-run test of reports.

**Symptom.** `init` failed with `invalid URL escape "%lo"`.

**Cause.** The address went into gRPC's target URL unescaped.

**Fix.** It is escaped.

**Test.** `transport.TestAddressWithZoneIsDialed`.

**Cost.** None.
