"""Brute-force matching and scoring, written from docs/api.md and docs/schemes.md for numbers and the words in VOCABULARY."""

import functools
import math
import re
from dataclasses import dataclass

from http_client import Json

WINDOW_SIZE, WINDOW_OVERLAP = 8, 3
SECOND_SCHEME: Json = {
    "analyzer": {"tokenizer": "unicode",
                 "filters": ["split_identifiers", "lowercase", "fold_accents", "cjk_bigrams", "stem_english"]},
    "chunker": {"type": "window", "size": WINDOW_SIZE, "overlap": WINDOW_OVERLAP},
    "scorer": {"type": "bm25", "k1": 1.2, "b": 0.75, "title_boost": 2}}
# The terms under SECOND_SCHEME. Most words match other documents in g1, which exposes a mixed answer.
VOCABULARY = {
    "vpn": "vpn", "VPN": "vpn", "token": "token", "tokens": "token", "reset": "reset", "resetting": "reset",
    "printer": "printer", "printers": "printer", "Café": "cafe", "cafe": "cafe", "accessKey": "access key",
    "key": "key", "mail_loop": "mail loop", "loops": "loop", "utf8": "utf 8", "東京都": "東京 京都", "京都": "京都"}
CLAUSE_PATTERN = re.compile(r'(OR )?(-)?(title:)?(?:"([^"]*)"|(\S+))')
Terms = tuple[str, ...]


@functools.cache
def analyze_text(generation: str, text: str) -> Terms:
    if generation == "g1":
        return tuple(re.findall(r"[^\W_]+", text.lower()))
    return tuple(term for word in text.split() for term in (word if word.isdigit() else VOCABULARY[word]).split())


@functools.cache
def cut_chunks(generation: str, body: str) -> list[Terms]:
    terms = analyze_text(generation, body)
    if generation == "g1" or not terms:
        return [terms] if terms else []
    starts = range(0, max(1, len(terms) - WINDOW_OVERLAP), WINDOW_SIZE - WINDOW_OVERLAP)
    return [terms[start:start + WINDOW_SIZE] for start in starts]


def contains_phrase(fields: list[Terms], phrase: Terms) -> bool:
    return any(terms[index:index + len(phrase)] == phrase for terms in fields for index in range(len(terms)))


def matches_filter(attributes: Json, conditions: Json) -> bool:
    for name, condition in conditions.items():
        value = attributes.get(name, [])
        elements = value if isinstance(value, list) else [value]
        if isinstance(condition, dict):
            is_match = any(condition["gte"] <= element < condition["lt"] for element in elements)
        else:
            is_match = any(element in (condition if isinstance(condition, list) else [condition])
                           for element in elements)
        if not is_match:
            return False
    return True


@dataclass(frozen=True)
class Clause:
    """One word or phrase of a query."""

    terms: Terms
    is_phrase: bool
    is_title_only: bool

    def matches_fields(self, title: Terms, body: Terms, needs_adjacency: bool) -> bool:
        fields = [title] if self.is_title_only else [title, body]
        if self.is_phrase or needs_adjacency:
            return contains_phrase(fields, self.terms)
        return any(term in terms for terms in fields for term in self.terms)


class Query:
    """A request without prefixes, in which OR stands only between two clauses that are not excluded."""

    def __init__(self, generation: str, request: Json) -> None:
        self.generation = generation
        self.request = request
        self.exclusions: list[Clause] = []
        # Each group holds the alternatives that OR joins.
        self.groups: list[list[Clause]] = []
        for has_or, has_hyphen, field, phrase, word in CLAUSE_PATTERN.findall(re.sub("[“”„«»「」]", '"', request["query"])):
            clause = Clause(analyze_text(generation, phrase or word), bool(phrase), bool(field))
            if has_hyphen:
                self.exclusions.append(clause)
            elif has_or:
                self.groups[-1].append(clause)
            else:
                self.groups.append([clause])
        self.scored_terms = {term for group in self.groups for clause in group for term in clause.terms}

    def matches_document(self, content: Json | None) -> bool:
        if content is None or not matches_filter(content["attributes"], self.request.get("filter", {})):
            return False
        title, body = (analyze_text(self.generation, content[name]) for name in ("title", "body"))
        if any(clause.matches_fields(title, body, True) for clause in self.exclusions):
            return False
        requires_all = self.request.get("operator") != "or"
        results = [any(clause.matches_fields(title, body, requires_all) for clause in group) for group in self.groups]
        return any(results) and all(is_match for group, is_match in zip(self.groups, results)
                                    if requires_all or (len(group) == 1 and group[0].is_phrase))

    def accepts_statistics(self, statistics: Json, documents: dict[str, Json]) -> bool:
        """Returns whether some secret offsets give documents the field statistics of a search's profile."""
        titles = [analyze_text(self.generation, item["title"]) for item in documents.values()]
        chunks = [chunk for item in documents.values() for chunk in cut_chunks(self.generation, item["body"])]
        bodies = [analyze_text(self.generation, item["body"]) for item in documents.values()]
        counts = {term: sum(term in title or term in body for title, body in zip(titles, bodies)) for term in self.scored_terms}
        lengths = [max(1, sum(map(len, fields)) / max(1, len(fields))) for fields in (titles, chunks)]
        accepts_counts = accepts_table if "table_id" in statistics else accepts_noise
        return ({term["term"] for term in statistics["terms"]} == self.scored_terms
                and accepts_counts(statistics, len(documents), lengths, counts))

    def compute_scores(self, documents: dict[str, Json], statistics: Json) -> dict[str, float]:
        """Scores the matches in documents with the field statistics of a search's profile."""
        titles, chunks = (FieldStatistics(self, statistics, name) for name in ("title", "chunk"))
        title_boost = 1 if self.generation == "g1" else 2
        return {document_id: title_boost * titles.sum_weights(analyze_text(self.generation, content["title"]))
                + max(map(chunks.sum_weights, cut_chunks(self.generation, content["body"])), default=0)
                for document_id, content in documents.items() if self.matches_document(content)}


def round_to_step(value: float, step_count: int = 2) -> float:
    """Divides the range between two powers of 2 into step_count intervals, and returns the middle of the one that has value."""
    fraction, exponent = math.frexp(max(value, 1))
    return math.ldexp((math.floor(2 * step_count * fraction) + 0.5) / (2 * step_count), exponent)


def accepts_noise(statistics: Json, document_count: int, lengths: list[float], counts: dict[str, int]) -> bool:
    def list_frequencies(term: str, total: int) -> set[int]:
        offset_range = 16 if total >= 1024 else 8
        rare = offset_range // (4 if len(term.encode()) <= 4 else 8)
        sums = range(counts[term] - offset_range // 2, counts[term] + offset_range // 2)
        return {int(min(round_to_step(total), round_to_step(value if value >= 2 + offset_range // 2 else rare, 4))) for value in sums}

    return any(int(round_to_step(max(total, 6))) == statistics["document_count"]
               and all(abs(statistics[f"average_{name}_length"] - expected) < 1 / statistics["document_count"]
                       for name, expected in zip(("title", "chunk"), map(round_to_step, lengths) if total >= 6 else (6, 96)))
               and all(term["document_count"] in list_frequencies(term["term"], max(total, 6)) for term in statistics["terms"])
               for total in range(document_count - 4, document_count + 4))


def accepts_table(statistics: Json, document_count: int, lengths: list[float], counts: dict[str, int]) -> bool:
    """Before their rounding, a table's mean lengths must be within 10%, and each term's share of the documents within 20%."""
    def is_near(reported: float, expected: float, share: float, margin: float = 0, step_count: int = 2) -> bool:
        return round_to_step(expected * (1 - share) - margin, step_count) - 1 < reported <= round_to_step(expected * (1 + share) + margin, step_count)

    # The organization may have had half or twice as many documents when the table was built.
    scales = [2 ** (step / 16) for step in range(-16, 17)]
    return (all(is_near(statistics[f"average_{name}_length"], length, 0.1) for name, length in zip(("title", "chunk"), lengths))
            and any(is_near(statistics["document_count"], scale * document_count, 0)
                    and all(is_near(term["document_count"], scale * counts[term["term"]], 0.2, 0.005 * document_count, 4) for term in statistics["terms"])
                    for scale in scales))


class FieldStatistics:
    def __init__(self, query: Query, statistics: Json, field_name: str) -> None:
        self.uses_tfidf = query.generation == "g1"
        self.field_count, self.average_length = statistics["document_count"], statistics[f"average_{field_name}_length"]
        self.frequencies = {term["term"]: term["document_count"] for term in statistics["terms"]}

    def sum_weights(self, terms: Terms) -> float:
        total = 0.0
        for term, df in self.frequencies.items():
            tf = terms.count(term)
            if tf and self.uses_tfidf:
                total += (1 + math.log((self.field_count + 1) / (df + 1))) * math.sqrt(tf / len(terms))
            elif tf:
                total += (math.log(1 + (self.field_count - df + 0.5) / (df + 0.5))
                          * tf / (tf + 1.2 * (0.25 + 0.75 * len(terms) / self.average_length)))
        return total
