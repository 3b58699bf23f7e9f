"""Build an English NDJSON corpus from extracted Debian documentation packages.

Usage: build_corpus.py SOURCE_DIRECTORY OUTPUT_FILE

SOURCE_DIRECTORY has one subdirectory per package in packages.txt; build.sh creates it.
Paragraphs are deduplicated globally after lowercasing and removal of non-letters.
"""
import argparse
import bisect
import gzip
import hashlib
import html
import itertools
import json
import math
import multiprocessing
import os
import random
import re
from collections.abc import Iterator

MEAN_DOCUMENT_BYTES = 6700
LOG_NORMAL_SIGMA = 1.0
MIN_DOCUMENT_BYTES = 100
MAX_DOCUMENT_BYTES = 256 * 1024
ORG_COUNT = 200
MIN_PARAGRAPH_WORDS = 5
STOP_WORDS = frozenset(
    "the of and to is that for with as are be by this it or from not which can "
    "you if will when has have was on an in a at".split())
AMBIGUOUS_STOP_WORDS = frozenset("a an in on as at to is was will be for by of".split())
EXCLUDED_PATH = re.compile(
    r"/(_sources|_modules|_static|translations|src|source)/|_source\.html|-source\.html|changelog"
    r"|[/._-](de|fr|es|it|ja|ko|ru|zh|pt|nl|pl|tr|ca|cs|da|el|hu|sv|nb|id|vi|ar|fa|ro|hr|uk|gl|sl|sr|fi)"
    r"([_-][A-Za-z]{2})?(/|\.html)")
REMOVED_ELEMENT = re.compile(r"<(script|style|head|nav|pre|svg|math)\b.*?</\1>|<!--.*?-->", re.S | re.I)
BLOCK_TAG = re.compile(r"</?(p|div|li|td|th|tr|h[1-6]|dt|dd|table|section|blockquote|title|item)\b[^>]*>", re.I)
ANY_TAG = re.compile(r"<[^>]*>")
ROFF_ESCAPE = re.compile(r"\\f(\(..|\[[^]]*\]|.)|\\\*?\(..|\\\*?\[[^]]*\]|\\s[-+]?\d|\\[&|^%:,/c]")
WORD = re.compile(r"[^\W\d_]+")


def strip_html(text: str) -> list[str]:
    text = REMOVED_ELEMENT.sub(" ", text)
    return html.unescape(ANY_TAG.sub("", BLOCK_TAG.sub("\0", text))).split("\0")


def strip_roff(text: str) -> list[str]:
    text = re.sub(r"(?m)^\.(B|I|BR|IR|RB|RI|BI|Nm|Ar|Fa|Fn|Xr|Dv|Va|Pa|Cm|Em|Li|Dq|Ql) ", "", text)
    text = re.sub(r"(?m)^[.'].*$", "", text)
    return ROFF_ESCAPE.sub("", text).replace("\\-", "-").replace("\\", "").split("\n\n")


def get_file_format(path: str) -> str | None:
    name = path[:-3] if path.endswith((".gz", ".dz")) else path
    if EXCLUDED_PATH.search(path):
        return None
    if name.endswith((".html", ".htm", ".xhtml", ".html.en")) or ("/C/" in path and name.endswith((".page", ".docbook"))):
        return "html"
    if "/man/man" in path:
        return "roff"
    if name.endswith((".dict", ".pod")) or re.search(r"\.info(-\d+)?$|/fortunes/[a-z-]+$", name):
        return "text"
    return None


def is_english_prose(paragraph: str, words: list[str]) -> bool:
    if len(words) < MIN_PARAGRAPH_WORDS or sum(map(len, words)) < 0.6 * len(paragraph):
        return False
    if len(paragraph.encode()) > 1.05 * len(paragraph) + 4:
        return False
    stop_words = [word for word in words if word in STOP_WORDS]
    if len(words) >= 25 and AMBIGUOUS_STOP_WORDS.issuperset(stop_words) and len(stop_words) < 0.12 * len(words):
        return False
    return len(stop_words) >= 0.06 * len(words)


def extract_paragraphs(source_file: tuple[str, str]) -> list[tuple[bytes, str]]:
    """Return (digest, text) for each English prose paragraph in source_file, a (path, format)."""
    path, file_format = source_file
    with gzip.open(path) if path.endswith((".gz", ".dz")) else open(path, "rb") as source:
        text = source.read().decode("utf-8", "ignore")
    if file_format == "html":
        blocks = strip_html(text)
    elif file_format == "roff":
        blocks = strip_roff(text)
    else:
        text = re.sub(r"\[(1913 Webster|PJC|WordNet [\d.]+|Webster 1913 Suppl\.)\]|\\[^\\\n]{1,40}\\|[{}]", "", text)
        blocks = re.split(r"\n\s*\n|\n%\n", re.sub(r"\b[BCILF]<([^<>]*)>", r"\1", text))
    paragraphs = []
    for block in blocks:
        paragraph = " ".join(re.sub(r"[\x00-\x1f¶]", " ", block).split())
        words = WORD.findall(paragraph.lower())
        if is_english_prose(paragraph, words):
            paragraphs.append((hashlib.blake2b(" ".join(words).encode(), digest_size=8).digest(), paragraph))
    return paragraphs


def list_source_files(package_directory: str) -> list[tuple[str, str]]:
    """Return (path, format) for each usable file. Only the path inside the package decides the format."""
    paths = (os.path.join(root, name) for root, _, names in os.walk(package_directory) for name in names)
    return sorted((path, file_format) for path in paths
                  if not os.path.islink(path) and (file_format := get_file_format(path[len(package_directory):])))


def split_documents(text: str, generator: random.Random) -> Iterator[str]:
    """Yield substrings of text with log-normal lengths, split at whitespace."""
    log_mean = math.log(MEAN_DOCUMENT_BYTES) - LOG_NORMAL_SIGMA ** 2 / 2
    offset = 0
    while len(text) - offset >= MIN_DOCUMENT_BYTES:
        length = int(generator.lognormvariate(log_mean, LOG_NORMAL_SIGMA))
        end = text.find(" ", offset + min(max(length, MIN_DOCUMENT_BYTES), MAX_DOCUMENT_BYTES))
        end = len(text) if end < 0 else end
        yield text[offset:end]
        offset = end + 1


def collect_bodies(source_directory: str, generator: random.Random) -> list[str]:
    """Return the deduplicated prose of all packages under source_directory, cut into documents."""
    seen_digests: set[bytes] = set()
    bodies: list[str] = []
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        for package in sorted(os.listdir(source_directory)):
            paragraphs = []
            source_files = list_source_files(os.path.join(source_directory, package))
            for digest, paragraph in itertools.chain.from_iterable(pool.imap(extract_paragraphs, source_files, 8)):
                if digest not in seen_digests:
                    seen_digests.add(digest)
                    paragraphs.append(paragraph)
            text = "\n".join(paragraphs)
            print(package, len(text.encode()), flush=True)
            bodies.extend(split_documents(text, generator))
    return bodies


def write_corpus(bodies: list[str], output_file: str, generator: random.Random) -> None:
    """Shuffle bodies and write them to output_file, assigned to Zipf-distributed organizations."""
    generator.shuffle(bodies)
    cumulative_weights = list(itertools.accumulate(1 / rank for rank in range(1, ORG_COUNT + 1)))
    with open(output_file + ".tmp", "w", encoding="utf-8") as output:
        for index, body in enumerate(bodies):
            org_index = bisect.bisect(cumulative_weights, generator.random() * cumulative_weights[-1])
            document = {"org": f"org{org_index:03d}", "id": f"doc{index:07d}",
                        "title": " ".join(body.split(None, 8)[:8]), "body": body}
            output.write(json.dumps(document, ensure_ascii=False, separators=(",", ":")) + "\n")
    os.rename(output_file + ".tmp", output_file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_directory")
    parser.add_argument("output_file")
    arguments = parser.parse_args()
    generator = random.Random(1)
    write_corpus(collect_bodies(arguments.source_directory, generator), arguments.output_file, generator)


if __name__ == "__main__":
    main()
