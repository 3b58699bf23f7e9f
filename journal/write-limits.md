# Which suspected defects of writes and the feed stay, and why?

| Suspicion | Finding |
| --- | --- |
| A mistake that a release before 0.2.0 repaired wins again (`mistake_repaired_before_0_2_0_wins_again`) | It does. 0.1.0 stored no trace of the version, so two different mistakes leave equal data, and a repetition equals a correct write. 6ac343d stored a midpoint, which yields the version only until the register's next write; 5489277e then drops it. A fence derived from that would cover few registers, and give them an epoch that depends on the record's format. `--add-fence` remains the remedy. |
| A page of the feed gets its 503 after 13 s (`feed_page_fails_after_ten_seconds`) | A call that waits for an election looks like one on a slow link. One budget of 10 s for the page would fail every page there. A budget only for the calls that close a partition would pass the script, leave two successive reads as they are, and fail pages behind slow commits. [Fixed later](bugs/feed_page_fails_after_ten_seconds.md): a replica that names no leader tells the two apart. |
| Over 240 held membership requests delay their organization's other bulk requests (`held_memberships_delay_other_bulk_requests`) | Any finite class has such a number, and a hold lasts 3 s at most. That class also exempts its requests from the limit on concurrent bulk requests, so a larger one would weaken admission. Refusing the excess would refuse revocations. [Raised later](bugs/held_memberships_delay_other_bulk_requests.md), since its bytes bound it. |
| The lines after a line with 503 get 424 | Only if that line had a conflict after an attempt with an unknown outcome. Its retry gets the 409. The model injects this, and finds no leak. |
| An added fence keeps `exact_text` | The bound only limits how high a text's version may be. A fence cannot be added over the stored version, and the next put's ACL replaces the bound. From reading. |
| An export names no cluster version | Its lines have no field that 5489277e lacks, and a restore installs states, which no record format interprets differently. From reading. |
| Behind a proxy that changes its headers, the previous release's feeder stalls (`earlier_feeder_stalls_behind_proxy`) | Its request then equals, byte for byte, that of any sender for which the later lines must be withheld: the corrected member may be in a denied group. No status separates the invalid row from the others either, since that feeder retries every failed entry after the same lease, and only drops one that is reported as erased. Writing the lines for all senders without `Genswitch-Withholding` would turn a stall that an upgrade of the feeder ends into a leak. |
| Under overload, the later of two puts with one version wins | Not within a bulk request and its ordered retries: `TestEarlierOfTwoPutsWithOneVersionWins`. Separate requests, such as two batches of an import, have no order, and the loser gets 409. |
