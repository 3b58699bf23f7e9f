"""Checks the pages that fanout_workload.py records against their one right answer."""

import itertools
import math
from dataclasses import dataclass, field

from http_client import Json
from record_checker import SCORE_TOLERANCE, RecordChecker
from reference_search import Query, matches_filter

FIRST_RANK = (1, False)


@dataclass
class Answer:
    """All matches that the user may read. scores is None if the order of ids is exact."""

    ids: list[str]
    scores: dict[str, float] | None = None
    # The next lower ID with the same text. It has the same score to the bit, so it must come first.
    predecessors: dict[str, str] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.id_set = set(self.ids)


@dataclass
class Sequence:
    """The pages of one cursor so far."""

    seen_ids: set[str] = field(default_factory=set)
    last_key: tuple[float, str] = (-math.inf, "")
    is_fresh: bool = True


class PageChecker(RecordChecker):
    def __init__(self, events: list[Json]) -> None:
        super().__init__(events)
        self.sequences: dict[int, Sequence] = {}
        self.score_cache: dict[str, tuple[dict[str, float], bool]] = {}
        self.answer_cache: dict[str, Answer] = {}
        self.readable_cache: dict[tuple[str, str], set[str]] = {}

    def check_get(self, event: Json) -> None:
        super().check_get(event)
        if event["request"].get("is_readable"):
            self.verdict.add_check("racing: a readable document is found", event["status"] == 200, event)

    def get_first_content(self, org: str, document_id: str) -> Json:
        return self.model.registers["content", org, document_id].values[FIRST_RANK] or {}

    def compute_scores(self, event: Json) -> dict[str, float]:
        """Uses the statistics that the response reports, which must be those of the documents unless it is stale."""
        request, response = event["request"], event["response"]
        org, query = request["org"], Query(response["generation"], {name: request[name] for name in ("query", "operator")})
        statistics = response["profile"]["statistics"]
        if (key := repr([org, query.generation, query.request, statistics])) not in self.score_cache:
            documents = {document_id: self.get_first_content(org, document_id) for document_id in self.model.document_ids[org]}
            self.score_cache[key] = query.compute_scores(documents, statistics), query.accepts_statistics(statistics, documents)
        scores, is_accepted = self.score_cache[key]
        if "cursor" not in request and not response["stale"]:
            self.verdict.add_check(f"{org}: statistics", is_accepted, statistics, event)
        return scores

    def list_readable_ids(self, event: Json) -> set[str]:
        org, user, interval = event["request"]["org"], event["request"]["user"], (event["start"], event["end"])
        if (org, user) not in self.readable_cache:
            principals = self.model.resolve_principals(org, user, *interval)
            self.readable_cache[org, user] = {document_id for document_id in self.model.document_ids[org]
                                              if self.model.must_read(org, document_id, principals, *interval)}
        return self.readable_cache[org, user]

    def compute_answer(self, event: Json) -> Answer:
        request, generation = event["request"], event["response"]["generation"]
        if "expected_ids" in request:
            return Answer(request["expected_ids"])
        scores = self.compute_scores(event)
        key = repr([generation, event["response"]["profile"]["statistics"], *map(request.get, ("org", "query", "operator", "user", "filter", "sort"))])
        if key in self.answer_cache:
            return self.answer_cache[key]
        contents = {document_id: self.get_first_content(request["org"], document_id)
                    for document_id in sorted(scores.keys() & self.list_readable_ids(event))}
        ids = [document_id for document_id, content in contents.items()
               if matches_filter(content["attributes"], request.get("filter", {}))]
        if sort := request.get("sort"):
            answer = Answer(sorted(ids, key=lambda document_id: contents[document_id]["attributes"][sort["attribute"]],
                                   reverse=sort["order"] == "desc"))
        else:
            answer, last_ids = Answer(sorted(ids, key=lambda document_id: -scores[document_id]), scores), {}
            for document_id in ids:
                if (text := (contents[document_id]["title"], contents[document_id]["body"])) in last_ids:
                    answer.predecessors[document_id] = last_ids[text]
                last_ids[text] = document_id
        self.answer_cache[key] = answer
        return answer

    def check_page(self, event: Json) -> None:
        request, response = event["request"], event["response"]
        org, hits, answer = request["org"], response["hits"], self.compute_answer(event)
        self.check_generation(event)
        for hit in hits:
            self.verdict.add_check(f"{org}: hit is a readable match", hit["id"] in answer.id_set, hit, event)
            key, rank = ("content", org, hit["id"]), (hit["version"], False)
            if self.check_value(key, rank, event):
                self.check_texts(hit, self.model.registers[key].values[rank] or {})
        if request.get("total"):
            self.verdict.add_check(f"{org}: total", response["total"] == len(answer.ids)
                                   or response["stale"] and response["total"] < len(answer.ids), len(answer.ids), event)
        sequence = self.sequences.setdefault(request["sequence_id"], Sequence())
        # A stale page can omit documents, and its statistics stay in the cursor.
        sequence.is_fresh &= not response["stale"]
        if sequence.is_fresh:
            self.check_fresh_page(answer, sequence, event)

    def check_fresh_page(self, answer: Answer, sequence: Sequence, event: Json) -> None:
        org, limit, hits = event["request"]["org"], event["request"]["limit"], event["response"]["hits"]
        expected_ids = list(itertools.islice(itertools.filterfalse(sequence.seen_ids.__contains__, answer.ids), limit + 1))
        self.verdict.add_check(f"{org}: only the last page lacks a cursor",
                               bool(event["response"].get("next_cursor")) == (len(expected_ids) > limit), expected_ids, event)
        is_exact = len(hits) == len(expected_ids[:limit])
        for hit, expected_id in zip(hits, expected_ids):
            if answer.scores is None:
                is_exact &= hit["id"] == expected_id
            else:
                # Rounding may exchange different texts whose scores are almost equal.
                key, predecessor = (-hit["score"], hit["id"]), answer.predecessors.get(hit["id"])
                is_exact &= (key > sequence.last_key and hit["id"] not in sequence.seen_ids
                             and (predecessor is None or predecessor in sequence.seen_ids)
                             and all(math.isclose(hit["score"], answer.scores.get(document_id, -1), rel_tol=SCORE_TOLERANCE)
                                     for document_id in (hit["id"], expected_id)))
                sequence.last_key = key
            sequence.seen_ids.add(hit["id"])
        self.verdict.add_check(f"{org}: fresh page is exact", is_exact, expected_ids, event)
