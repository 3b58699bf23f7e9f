# The Go client sent a list of a uint8 enumeration as a base64 string

**Found by** an independent model-run test of the clients and tools.

**Symptom.** With `type priority uint8`, the filter `[]priority{1, 2}` matched nothing, and under `Not` it excluded nothing.

**Cause.** The client kept the rule of `encoding/json` that every slice of the kind `uint8` is binary data.

**Fix.** A slice of a named element type is an array, in attributes too. `[]uint8` is the same type as `[]byte` and stays a base64 string,
since filters by a binary attribute, such as a hash, must still match the stored values.

**Test.** `TestSliceOfANamedUint8IsAList`.

**Cost.** Attributes that an earlier client stored from such a slice stay strings until they are sent again.
