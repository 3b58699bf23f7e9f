# Words that a line break, a color code or a reading interrupts

**Problem.** Reports against other search engines gave three inputs whose words no preset found: Chinese and Japanese that a mail client has wrapped inside a word,
a log with `ESC[33m` before a word, and HTML whose `rt` elements divide the base text.

| Option | Verdict |
| --- | --- |
| Change the `words` tokenizer and the HTML reader, and raise the analysis version | Every existing generation would be indexed again during an upgrade, and its answers would change without a cutover. |
| Add the pair across a line break as a variant, as `join_words` does | It needs no copy of the text, but serves only one of the three. |
| Teach the piece cutter about escape sequences | A piece is cut by SIMD masks of single bytes, and is cached. A sequence can join two pieces. |
| **Remove the bytes before the tokenizer, with the offset map that HTML has** | Chosen, as three named filters. A text without such bytes is not copied. |

The reading of a ruby is dropped. To index it too, tokens would have to leave the order of their offsets.

## Cost

The share of the new code in a CPU profile of `BenchmarkGeneratedText/*/technical`, one run each on a shared core. Alternating wall times varied by 30%, and showed nothing. The benchmark's scheme has none of the filters.

| Text | Finding the sequences | Mapping offsets |
| --- | --- | --- |
| Prose, logs without colors, CJK without line breaks | 0.8 to 1.2% | None |
| CJK with a break after every 36 characters | 3.8% | 6.4%; 15% before offsets within one run were only shifted |

The search for line breaks skips ASCII 32 bytes at a time, so that it does not stop at every line of English text.

## Wrong guesses

- I joined every two letters of such scripts. The property that a preset finds each word of `simple` then failed for the Thai vowel `ำ`, which joins the previous token. It now keeps its break.
- Highlighting blanks the words that cannot match, and so turned the line break into a space. It now keeps whitespace between two words outside ASCII.
