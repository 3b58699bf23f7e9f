# One invalid row kept the earlier feeder from sending valid ones

**Found by** an independent model-run test of the first version of withholding.

**Symptom** After the routers' upgrade, the feeder of 5489277e met an agent with an empty name. The 20 tickets of its batch were never written, and were hidden.

**Cause** That feeder repeats an invalid row with the same later entries, so those were withheld each time. It hides the document of any put that gets a 4xx other than 429.

**Fix** For the earlier Go client, a line whose organization or membership has an invalid name withholds nothing. 5489277e protected nothing after such a line either.

**Test** `router.TestSendersOfTheEarlierRuleAreProtected`.

**Cost** Those senders keep that leak of 5489277e.
