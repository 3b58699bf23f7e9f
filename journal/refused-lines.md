# What may follow a line that was refused?

## The problem

A grant awaited an edit that got 429 or 409. Three gaps remained, each shown on real processes or by a test:

- An ACL that got 400 or 409 stopped nothing, so a later new member read the document that it was to take from the group.
- An edit that got 400 or 429 was judged by its version alone. A redaction that reused the stored version counted as written, and a grant exposed the old text.
- For the same reason, a repeated mistake that got 429 made its document await the mistaken version.

## The rule

A refused write has a *replacing version*: its own if that is newer than the stored one, the next one if it reuses the stored version with another value, and none if it is outdated,
a duplicate or a discarded mistake. If a later line relies on the write, its register gives no access until it has that version. One function, `getReplacingVersion`, decides
this for fences, conflicts, invalid lines and overload. An edit that never reaches the log sends a hash of its content instead.

The options were compared by reasoning.

| Question | Rejected | Why |
| --- | --- | --- |
| A refused permission change | Fail the later membership lines | One typing error withholds every later revocation. |
| | Await a higher version of the text | A corrected ACL would not show the document again. |
| | Always close its register | A file with one systematic error would hide every document, though nothing follows. |
| An edit with the stored version | Hide the document until the edit is sent again, without a hash | It does not commute with the retry. A paused router that resumes afterwards hides a correct source's document until its next edit. |
| Content that the router has refused | Hash it in constant memory | The stored digest starts with the title, which JSON may put after the body. |
| | Buffer each line in its admission class | A flood of large puts would refuse revocations again. Long lines share 64 MiB instead. Without it, a line that repeats a version costs its dependents a retry. |

## What the tests found

`TestNoLinePassesAnInvalidOrConflictingOne` corrupts random lines of 3,000 histories, under overload, splits and lost replies.

- **A wrong guess.** I first closed nothing if the refused ACL equalled the stored one. An earlier line's ACL was then applied by a retry, and exposed a later text.
- **Retries need every failed line,** also the invalid ones, since a router orders only one request.
- The fuzz test of the hash found that a lone surrogate in an attribute made valid content count as invalid, which would have hidden a document after a mere repetition.

## What an independent check found

It sent each typing error in a bulk request, in one batch of an import, and across two batches. The three disagreed, since the router and the import each decide what an invalid line was to replace.

- **Leaks, fixed.** The import ignored a line with a JSON syntax error, and the lists of an invalid plain document. Both ignored a put's ACL at or after a syntax error, and lists outside `acl`.
- **Hidden after the correction, fixed.** The import took an ACL of over 512 bytes, or `"acl": null`, for a changed one, and the content of a plain document with an unknown field likewise.
- **Reordered, fixed.** A line that the import itself refused took effect at the start of its batch. So it hid a document for an earlier grant, or an earlier ACL reopened its register.
  It now starts a new batch if it must follow a line of the current one. That costs a round trip each time, which was not measured.
- **Not idempotent, fixed.** Once its correction was stored, the repetition of an invalid line looked like a reused version, and hid the document. The options were compared by reasoning:

| Option | Outcome |
| --- | --- |
| Judge an invalid line by its version alone | Brings back the leak after a redaction that reuses a version. |
| Let a duplicate reopen the register | Leaks after a real reuse, when the old write is retried. |
| Remember the hash of the content | Two lines that differ only in a misspelled field have equal content. |
| **Remember the hash of the line,** if it arrives before its version is stored | Chosen. It costs 8 bytes for each such line, up to 64 a document. A forgotten line, as after a restore, hides and never leaks. |

## Later change

A failed line no longer changes its register. [Its dependents are withheld](withheld-lines.md) instead.
