# HAProxy refused requests for a second after two routers had stopped

**Found by** the model-run test of clients.

**Symptom** Two of three routers were killed. While the third had a running request, 10 of 10 revocations got HAProxy's 503.

**Cause** `leastconn` prefers the stopped routers, and a redispatch avoids only the last one, so the retries alternated between the two.

**Fix** A failed connection removes its router at once. More retries would not help, since they have no delay.

**Test** The case of this name.

**Cost** One connect timeout removes a router for 3 s. If all are removed, the backups still serve. That was not measured under a flood.

**Limit** `backend administration` and the backups still wait for their checks, since a removal there ends running cutovers.
