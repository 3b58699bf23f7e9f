# The feeder merged teams and destroyed text unless the database was UTF8

**Found by** an independent model-run test of the clients.

**Symptom.** On a WIN1251 database, every non-ASCII character became U+FFFD, and two teams became one group.

**Cause.** The connection used the database's encoding, and encoding/json replaced the invalid bytes.

**Fix.** The feeder sets `client_encoding`, and sends the database's lines verbatim. A value that PostgreSQL cannot convert fails only its own entry.

**Test.** `TestTextIsConvertedFromTheDatabaseEncoding`.

**Cost.** None.
