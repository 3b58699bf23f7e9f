# A silent address delayed each connection by 3 s

**Found by** an independent model-run test of the clients.

**Symptom** With a silent IPv6 address and a working IPv4 one, a command with `--timeout 2s` failed. 6ac343d connected.

**Cause** 65e0cb3 separated the lookup from the dial, and so lost `net.Dialer`'s concurrent attempts.

**Fix** The next address is tried after a failure or 300 ms.

**Test** `client.TestSilentAddressDelaysNextByFallbackDelay`.

**Cost** None.
