# Can a split organization's alternating lines avoid a commit each?

## The problem

A membership change is ordered with the lines of every partition of its organization. So a revocation behind 8,000 alternations waits about 9 s, instead of 0.7 s behind sorted lines
(`alternating_lines_delay_revocation`, two shared cores). [Deferring edits](deferred-edits.md) had leaked twice.

## Attempts

Both applied beyond 16 alternations. They closed the memberships that change, wrote the documents, and then wrote those memberships. The request took under 1 s.

| Attempt | Result |
| --- | --- |
| A membership that repeats its value is written in the first round | It passed 60,000 seeds of each model test, which have one sender. An independent model-run test found two leaks within minutes: [a late removal was superseded](bugs/grouped_membership_supersedes_late_removal.md), and [a line with an epoch closed nothing](bugs/grouped_removal_with_epoch_stays_open.md). |
| Only a line whose register has closed moves | It ended those leaks, but left unchanged memberships slow, and [let lines pass an unavailable permission change](bugs/grouped_lines_pass_unavailable_permission_change.md). |

## Decision

The strict order stays. The delay is a matter of speed, and each remedy has broken the promised order. Commits 96d9fe4c and 4945ae12 have the attempts.
