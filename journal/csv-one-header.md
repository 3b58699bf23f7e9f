# One header for each CSV file

**Problem.** The import accepted concatenated exports, and guessed which rows were further headers from a list of usual column names in five languages.
It refused the valid row `case,Subject,Notes`, and read `Tunnus,Aihe,Muistiinpano` as a document, so the next file's notes became public bodies.
[No guess can be right](bugs/import_misses_header_after_uuid.md), since the two inputs can be the same bytes. Rows were also written as they were read,
so one that a later line showed to be truncated had to be withdrawn from its batch.

| Option | Verdict |
| --- | --- |
| More column names, or comparing the shapes of IDs | Tried before. Each correction moved the error to other files. |
| One header, and refusing only the invalid rows | Leaks: a second header is refused as a row, and the rows below it are written with `allow` and `deny` exchanged. |
| One header, and any invalid row refuses the import | Chosen. It also deletes the withdrawal of rows, and the word lists for footers. The costs: two passes, and one bad row blocks a whole file. |
| Spooling the converted lines of every file | One pass of parsing, but needs disk space for every input. Only pipes are spooled, as raw bytes. |

The import no longer offers concatenation, and takes several files instead. With `--allow`, it refuses a cell that is a list of principals, which covers a second file that has an ACL.

## Files of text columns

A second header with other names is also a valid row, so the import errs on one of two equal inputs. It used to err toward publishing. It now refuses a file with a row that could be a header,
and `--single-header` states that it is none. Unlike the earlier guesses, this one only refuses, before any write, and needs no list of words.

| Rule | Valid files that it would refuse |
| --- | --- |
| Every row of short texts | Any export with a ticket such as `T-17,Login,Thanks`. |
| Of those, the rows whose ID has no digit | Every glossary, and every list of titles by slug. |
| **Unless most rows are like that** | A file with slugs for IDs in which a minority of the rows have only short texts. Concatenating files of one row each still leaves the headers a minority. |

The two exceptions are the remaining misses, as is a header with a blank or a very long name. No corpus of real concatenations was available, so the rate of either error is unmeasured.

## Titles, footers and numbers

162 generated variants of a CSV, a TSV and an NDJSON sample ran through the command and a mock router. Many are invalid on purpose. The NDJSON results did not change.

| Version | Gave the clean result, of 75 CSV and 45 TSV variants | Difference |
| --- | --- | --- |
| a47f7d4 | 40 and 35 | |
| The header is the first row, or follows `--skip-lines` | 41 and 32 | Three forms of title became errors that name the flag. Four number formats are read. |
| Captions above the header are skipped | 43 and 34 | Only a header of two rows needs the flag. |

Skipping a caption is no guess: such a line has one cell of text, and is invalid as a row anywhere. I first considered skipping every line with one cell.
But `101,,` is a valid row, which revokes all access, and `sort` puts it above the header.

Refusing the whole file made two small refusals large. A `Total` row now needs `--skip-footer`, which skips only invalid rows: a count of lines would drop
a document from those files of a command that lack the footer. And every spreadsheet with decimal commas would be refused, so the first pass determines the file's separator.

## Speed

Three nodes and one router on a shared 32-core machine. The versions ran alternately, three times each, at load averages of 70 to 104, and 221 for the new version's last run.
The servers differ too, so the command's CPU time is the reliable column.

| Input | Seconds before | Seconds after | CPU-seconds before | CPU-seconds after | Peak MB before, after |
| --- | --- | --- | --- | --- | --- |
| CSV, 3 rows | 0.11, 0.05, 0.05 | 0.08, 0.05, 0.11 | 0.1 | 0.1 | 37, 48 |
| NDJSON, 3 lines | 0.10, 0.06, 0.06 | 0.11, 0.06, 0.12 | 0.1 | 0.1 | 36, 48 |
| CSV, 300,000 rows, 88 MB | 27.6, 27.8, 33.5 | 30.6, 23.9, 52.3 | 17.6 to 19.2 | 14.4 to 15.7 | 100, 127 |
| NDJSON, 300,000 lines, 114 MB | 32.7, 24.3, 44.1 | 15.7, 21.0, 51.1 | 11.4 to 12.7 | 8.2 to 9.0 | 102, 117 |
| CSV, 25,000 rows, 166 MB | 4.7, 6.9, 4.7 | 3.7, 5.3, 14.6 | 3.7 to 4.0 | 3.1 to 3.6 | 146, 198 |
| NDJSON, 25,000 lines, 168 MB | 5.2, 5.2, 6.7 | 3.8, 3.4, 12.2 | 3.8 | 2.2 to 2.6 | 138, 165 |

Against a mock router, the two passes over the 300,000 rows first took 21.9 s. I had cached the principals of each cell, expecting ACLs to repeat, but they name the requester, and the cache rarely hit.
Skipping the regular expressions for plain ASCII identifiers replaced it: 10.9 s, of which 3.8 CPU-seconds are the validation (one run each).
