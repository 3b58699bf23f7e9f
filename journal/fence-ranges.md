# Which versions does a repair fence?

## The problem

A fence held only the stuck version. After mistakes at 1,010 and 4,000, a repair to 8 and a delete at 9, a repetition of 1,010 revived the document.
The register cannot tell that from a source that never made the lower mistake and has now reached 1,010. The options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Fence everything between the repaired and the stuck version | Every later write of a source that knows no epochs gets 409. |
| Fence the versions that look like the stuck one | That guess caused [eleven known issues](register-epochs.md), and refuses sources with a global counter. |
| Remember received versions | Unbounded, and superseded writes would have to change the row. |
| An optional range | Its default is the bug. |
| **A required `min_stuck_version`** | The operator knows how the source counts. A wrong range is corrected by repeating the repair. |

An operator who names too high a minimum gets the old behaviour, as does a mistake above the stuck version. A repeated lower mistake that may revoke access closes its register: it never wins, but costs another repair.

## An overwritten mistake

A source added and removed a member at one mistaken version. The fence had the removal's hash, so a repetition of the addition closed the membership. Now a discarded removal also covers a write of its version that equals the
present value. Never closing for the present value was rejected: with ACL 8 delayed, a fenced ACL 9 that equals ACL 7 is a revocation.

## Repairs of earlier releases

Rows and backups after 0.1.0 list the discarded intervals, which are read as fences. A reset of 0.1.0 names no version, but only a repair lowers one, so a restore fences what an old file's line lowers.
A reset installs version 0 and thereby fences a correct value too; the next line drops every inferred fence that it reaches.
