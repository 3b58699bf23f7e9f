# A `--join` name with several addresses reached only one node

**Found by** an independent model-run test of reports.

**Symptom** A node with an empty disk kept asking itself for the map, and a router kept asking that node.

**Cause** The pool keeps one connection for each name, and a node without a map is no failure.

**Fix** While a process has no map, or its polls fail, it expands each such name to all its addresses.

**Test** `TestEveryAddressOfSeedNameIsAsked`.

**Cost** One lookup of each name every 10 s during that time. `init` and `recover` still need an address for each node.
