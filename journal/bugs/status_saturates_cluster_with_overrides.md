# `rebuild` saturated an idle cluster that had a large override

**Found by** a model that tried the product as a new user.

**Symptom** With 40,000 organizations and an override of 3,000, successive rebuilds took 6, 7, 8 and 18 s on two cores. The next three did not end within 100 s each, and the cores stayed busy between them.

**Cause** The status of each generation measured the scope of each of its indexes by visiting every organization. That was 78% of a node's CPU time, and grew with the square of the generations.
Polls only multiplied it: the controller's own surveys kept both cores busy without a client.

**Fix** An index keeps its last measurement until the catalog's size has changed by 1/128. The eight rebuilds took 6, 4, 5, 6, 9, 9, 13 and 11 s (one run of each version, on shared cores), and the status was under 9% of the CPU time.

**Test** `generation.TestStatusMeasuresItsScopeOnlyAfterTheCatalogHasGrown`.

**Cost** The shared bytes of a ready generation can be off by 1/128 of the catalog, or more if edits move text between scopes without changing the total.

**Limit** Applying a configuration parses every generation's scheme and unites their scopes. With nine such generations, that is now half of a rebuild's CPU time.
