# A large text waits for the indexing of an earlier one

**Found by** the model that wrote [the fix for several attachments](several_attachments_delay_long_ticket.md), as its cost.

**Symptom** Of two texts of 8 MB in one organization, the second is not searchable within 5 s of its acknowledgment.

**Cause** An organization has one round at a time, and only texts of up to 2 MiB overtake it.

**Fix** Open: tried and failed. When larger texts overtook too, they [delayed the shorter ones](several_attachments_delay_long_ticket.md). [A later acknowledgment](../acknowledgment-behind-large-text.md) delayed revocations.

**Test** The script, an expected failure. In its control, the second text has 200 KB.
