# Held membership requests delayed their organization's other bulk requests

**Found by** reading, as the limit of their own class.

**Symptom** At 250 membership requests a second beside a feed reader, 24 of 188 bulk puts took over 0.9 s.

**Cause** A hold of 2.6 s accumulates about 650 requests. Their class admitted 240 of one organization, and the rest stayed in the bulk class.

**Fix** It admits 4,096, as that of permission changes does. Its 32 MiB are unchanged, and each request still passes the bulk class first.

**Test** The case of this name.

**Cost** More small bulk requests of split organizations can reach the nodes at once. The delay returns once held requests fill that class, by their number or their bytes.
