# The estimate missed large documents that were written together

**Found by** an independent model-run test of generations.

**Symptom** An index of 88 MiB was estimated at 38 MiB, and its build ran out of space.

**Cause** A sample's offset in bytes was applied as a share of the ordinals.

**Fix** The first document of a sample is found by summed cost.

**Test** `generation.TestSamplesStartInProportionToText`.

**Cost** One pass over the organization's catalog for each sample.
