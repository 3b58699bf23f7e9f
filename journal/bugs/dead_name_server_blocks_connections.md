# A dead name server prevented every connection

**Found by** an independent model-run test of reports.

**Symptom** A restarted router never served, and commands failed, although the second name server worked.

**Cause** The dial timeout of 3 s included the lookup, which waits 5 s for a silent server.

**Fix** Lookups get 15 s. Between cluster members, the kernel's retransmission timeout bounds the connection attempt. The client gives each address 3
s.

**Test** `TestDialWaitsForSlowLookup` and `TestLookupMayOutlastConnectTimeout`.

**Cost** A member's attempt to reach a silent address takes 5 s instead of 3 s. It caused [a regression](client_dials_address_families_in_turn.md).
