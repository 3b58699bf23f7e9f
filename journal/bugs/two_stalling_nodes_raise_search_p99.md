# Two stalling nodes of a partition raise the search p99

**Found by** model-run benchmarks with the profile `uneven`.

**Symptom** Two of three nodes stall for 20 to 100 ms at a time. The script's p99 was 158 to 504 ms in four runs, against a promise of 150.

**Cause** Every read barrier needs one of the two.

**Fix** Open: tried and failed. After [eight changes](../stalling-machines.md#changes), the profile still held its guards in one run of three.

**Test** The script, an expected failure. In its control, one node stalls.
