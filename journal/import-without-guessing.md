# An import that does not guess

**Problem.** Four leaks had one cause: the importer guessed what its input meant. It took a malformed line for a put, let later puts pass a record without an ID,
reconstructed from `_source` what OpenSearch had indexed at a deny path, and read every element of an array, so the documented `comments.text=body` published private comments.
Each earlier correction of a guess had moved the error to a similar input.

## Lines that name no document

| Option | Verdict |
| --- | --- |
| [Four classes of failure](lines-without-id.md), each passed by other puts | Deleted. It existed so that one row without an ID would not waste half an import. |
| Refuse a file with any invalid line, as for CSV | A line that names its document withholds only what depends on it, and programs rely on that. The importer would also need the router's validation. |
| **Refuse a file only if an invalid line names no document** | Chosen. The user gets every such line before any write. A pipe or an index cannot be read twice, so there the line withholds the rest, as in the router. |

The check reads the file once more. On 103 MB of plain documents and a shared machine, it took 0.68 s, and 0.47 to 0.54 s once it no longer encoded the bulk lines (three runs each).
Before that saving, the whole import into a local cluster took 2.3 s, against 1.4 and 1.6 s from a pipe.

I first let malformed JSON name nothing. But one such line in a pipe then closed every later membership, also when it was repeated after its correction. So the importer keeps the router's rule for certain names.

## Deny fields

The importer modelled the standard analyzer with three regular expressions, followed `copy_to`, matched the excludes of `_source`, and counted values. It still lost the denials of a removed `copy_to`.
Now a deny field must have exact doc values, which the hit returns. 310 lines became 136.

- I first kept normalizers, since their results are doc values. But OpenSearch also normalizes the query, so `ann` denies `ANN` there and not here.
- Doc values alone are not enough: a multi-field that was added later has none for older documents. The values of its parent in `_source` are added.
- Nested and `text` deny fields now need a reindex, or a file of hits.

## Arrays

| Option | Verdict |
| --- | --- |
| Look for members such as `public` or `internal` | A guess. |
| Require a selector only if the elements have unmapped members | `--field comments.public=-`, which silences the warning, would publish them again. |
| **Require a selector for every array of objects** | Chosen. `[*]` states that all are meant. There is no `!=`, which would select a misspelled or absent value. |

A missing selector stops the import, where other invalid hits are refused, because it would recur in nearly every hit. A single object with a private text still looks like any other object.
