# `--json` printed nothing after a usage error

**Found by** an independent model-run test of the commands.

**Symptom** A missing flag or argument, or an invalid value, left standard output empty.

**Cause** The flag was read only once cobra had accepted the command line.

**Fix** After cobra's own errors, the arguments are searched for it.

**Test** `TestUsageErrorIsJSONOnRequest`.

**Cost** None.
