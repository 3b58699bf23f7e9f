# Searches failed while they indexed hot documents

**Found by** an independent model-run test of indexing.

**Symptom.** Under a scheme with ten stemmers, searches waited 7.5 s and got 503 instead of a stale answer.

**Cause.** A query waited for a whole task of hot documents, without a limit. An earlier fix had raised such a task from 128 KiB to 2 MiB.

**Fix.** The pass runs in the background, and a query waits for at most 500 ms.

**Test.** `TestQueryAnswersStaleDuringASlowPass`.

**Cost.** An answer that does not wait for its pass omits the hot documents.
