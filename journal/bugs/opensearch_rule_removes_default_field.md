# Copying a title to an attribute removed the title

**Found by** an independent model-run test of the clients and connectors.

**Symptom** With `--field title=attributes.sort_title`, every document was imported without its title. Of two rules for one attribute, the first was ignored.

**Cause** Any rule that named a default's path replaced that default.

**Fix** Only a rule that ignores the path, or moves text between the title and the body, does. Two paths for one ID, organization, version or attribute are a usage error.

**Test** `TestDefaultFieldSurvivesACopyOfItsPath`.

**Cost** Such a command now imports the title, so repeating an earlier import needs a higher `--version`.
