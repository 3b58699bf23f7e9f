"""Proves that the checker can fail: each edit of a passing record must violate its promise."""

import copy
import math
from collections.abc import Callable

from http_client import Json
from page_checker import PageChecker
from verdict import Verdict

CONTENT: Json = {"title": "VPN", "body": "resetting tokens", "attributes": {"status": "open"}}
# Those of the query "vpn" in a few documents, and its score in g1 if tf = length = 1.
PROFILE: Json = {"statistics": {"document_count": 7, "average_title_length": 6, "average_chunk_length": 96, "terms": [{"term": "vpn", "document_count": 2}]}}
EXACT_PROFILE: Json = {"statistics": PROFILE["statistics"] | {"document_count": 1, "terms": [{"term": "vpn", "document_count": 1}]}}
SCORE = 1 + math.log((7 + 1) / (2 + 1))
HIT: Json = {"id": "d", "version": 2, "score": SCORE, "title": "VPN", "snippet": "resetting tokens", "highlights": []}
Record = dict[str, Json]


def arrange_steps(steps: dict[str, tuple[str, Json, int, Json]]) -> Record:
    """Returns named events that run one after the other."""
    return copy.deepcopy({
        name: {"kind": kind, "request": request, "status": status, "response": response,
               "start": 100 * index, "end": 100 * index + 1}
        for index, (name, (kind, request, status, response)) in enumerate(steps.items())})


def make_record() -> Record:
    """Returns a record of the profile mixed that keeps every promise."""
    def make_write(operation: str, version: int, status: int = 200, **fields: object) -> tuple[str, Json, int, Json]:
        return "write", {"op": operation, "org": "o", "version": version, **fields}, status, {
            "result": "applied", "version": version}

    def make_search(hits: list[Json], generation: str = "g1") -> tuple[str, Json, int, Json]:
        return "search", {"org": "o", "query": "vpn", "user": "u", "limit": 10}, 200, {
            "generation": generation, "stale": False, "hits": hits, "profile": PROFILE}

    steps = {
        "gate": ("gate", {}, 409, {"code": "gate_failed"}),
        "put 1": make_write("put", 1, id="d", **CONTENT),
        "put 2": make_write("put", 2, id="d", **CONTENT),
        "refused put": make_write("put", 3, 429, id="d", **CONTENT),
        "acl": make_write("set_acl", 1, id="d", allow=["group:outer"], deny=["group:banned"]),
        "nest": make_write("add_member", 1, group="outer", principal="group:inner"),
        "join": make_write("add_member", 1, group="inner", principal="user:u"),
        "search": make_search([HIT]),
        "get": ("get", {"org": "o", "id": "d", "user": None}, 200, {"id": "d", "version": 2, **CONTENT, "acl": {
            "version": 1, "allow": ["group:outer"], "deny": ["group:banned"]}}),
        "leave": make_write("remove_member", 1, group="inner", principal="user:u"),
        "search after leave": make_search([]),
        "rejoin": make_write("add_member", 2, group="inner", principal="user:u"),
        "ban": make_write("add_member", 1, group="banned", principal="group:inner"),
        "search after ban": make_search([]),
        "unban": make_write("remove_member", 2, group="banned", principal="group:inner"),
        "delete": make_write("delete", 2, id="d"),
        "search after delete": make_search([]),
        "cutover": ("switch", {"path": "/v1/generations/g2/cutover", "target": "g2", "orgs": None}, 200, {"active": "g2"}),
        "search after cutover": make_search([], "g2"),
        "route": ("route", {}, 200, {"active": "g2", "epoch": 2}),
        "rollback": ("switch", {"path": "/v1/rollback", "target": "g1", "orgs": None}, 200, {"active": "g1"})}
    changes = [steps[name][1] | {"position": str(index)}
               for index, name in enumerate(["acl", "nest", "rejoin", "unban", "delete"])]
    steps["feed"] = ("feed", {"after": ""}, 200, {"changes": changes, "next": "9", "caught_up": True})
    record = arrange_steps(steps)
    record["fault"] = record["refused put"] | {"kind": "fault", "request": {"name": "kill_node"}, "response": {"exited": []}}
    return record


def make_hits(*document_ids: str) -> list[Json]:
    return [{"id": document_id, "version": 1, "score": SCORE * (0.5**0.5 if document_id == "long" else 1.0)} for document_id in document_ids]


def make_page_record() -> Record:
    """Returns a record of the profile fanout that keeps every promise. Three of its hits have equal scores."""
    def make_page(sequence_id: int, request: Json, hits: list[Json], **fields: object) -> tuple[str, Json, int, Json]:
        return "page", {"org": "p", "query": "vpn", "operator": "and", "user": "u", "limit": 2, "sequence_id": sequence_id, **request}, 200, {
            "generation": "g1", "stale": False, "hits": hits, "profile": PROFILE, **fields}

    puts = {name: {"op": "put", "org": "p", "id": name, "version": 1, "body": "vpn key" if name == "long" else "vpn",
                   "attributes": {"updated": index}, "acl": {"version": 1, "allow": [] if name == "hidden" else ["everyone"]}}
            for index, name in enumerate(["a", "b", "c", "long", "hidden"])}
    result = {"result": "applied", "acl_result": "applied", "version": 1}
    return arrange_steps({name: ("write", put, 200, result) for name, put in puts.items()} | {
        "page 1": make_page(1, {"total": True}, make_hits("a", "b"), next_cursor="1", total=4),
        "page 2": make_page(1, {"cursor": "1", "cursor_generation": "g1"}, make_hits("c", "long")),
        "sorted page": make_page(2, {"sort": {"attribute": "updated", "order": "desc"}, "limit": 1}, make_hits("long"), next_cursor="1"),
        "probe": make_page(3, {"expected_ids": ["a"]}, make_hits("a")),
        "get": ("get", {"org": "p", "id": "a", "user": "u", "is_readable": True}, 200, puts["a"])})


def make_bulk_record() -> Record:
    """Returns two equal bulk requests for new ACLs. The router has repeated the second during a fault."""
    def make_bulk(superseded_count: int, *items: Json) -> tuple[str, Json, int, Json]:
        return "bulk", {"lines": [{"op": "set_acl", "version": version} for version in (2, 3, 1)]}, 200, {
            "superseded_acl_count": superseded_count,
            "items": [{"line": index + 1, "status": 200, "result": "superseded", "version": 3} | item
                      for index, item in enumerate(items)]}

    record = arrange_steps({"bulk": make_bulk(1, {"result": "applied", "version": 2}, {"result": "applied"}, {}),
                            "repeated bulk": make_bulk(1, {"superseded_by_later_line": True}, {"result": "duplicate"}, {})})
    record["fault"] = record["repeated bulk"] | {"kind": "fault", "request": {"name": "kill_node"}, "response": {"exited": []}}
    return record


def edit_item(name: str, index: int, **fields: object) -> Callable[[Record], None]:
    return lambda record: record[name]["response"]["items"][index].update(fields)


def edit_response(name: str, **fields: object) -> Callable[[Record], None]:
    return lambda record: record[name]["response"].update(fields)


def show_version_written_after_revocation(record: Record) -> None:
    """One long query spans a revocation and a later put, and returns that put."""
    put = record["refused put"]
    record["late put"] = put | {"status": 200, "start": record["leave"]["end"] + 1, "end": record["leave"]["end"] + 2}
    record["search"]["end"] = record["leave"]["end"] + 3
    record["search"]["response"]["hits"] = [HIT | {"version": 3}]


EDITS: list[tuple[str, Callable[[Record], None]]] = [
    ("no older version", edit_response("search", hits=[HIT | {"version": 1}], stale=True)),
    ("no older version", edit_response("get", version=1)),
    ("no refused or unsent write is shown", edit_response("search", hits=[HIT | {"version": 3}])),
    ("no deleted document", edit_response("search after delete", hits=[HIT], stale=True)),
    ("no leak", edit_response("search after leave", hits=[HIT], stale=True)),
    ("no leak", edit_response("search after ban", hits=[HIT])),
    ("no leak", show_version_written_after_revocation),
    ("no lost write", lambda record: record["get"].update(status=404)),
    ("no lost write", edit_response("get", acl=None)),
    # The refused put has no ACL, and no grant follows it in its request.
    ("no lost write", lambda record: record["get"].update(status=404, request=record["get"]["request"] | {"user": "u"})),
    ("fresh answer is complete", edit_response("search", hits=[])),
    ("scores and top hits", edit_response("search", hits=[HIT | {"score": 1.0002 * SCORE}])),
    ("scores and top hits", edit_response("search", profile=EXACT_PROFILE, hits=[HIT | {"score": 1.0}])),
    ("hit matches in the named generation", lambda record: record["search"]["request"].update(query="token")),
    ("content belongs to its version", edit_response("search", hits=[HIT | {"snippet": "printer"}])),
    ("highlights mark query terms", edit_response("search", hits=[HIT | {"highlights": [[0, 9]]}])),
    ("hits are ordered and distinct", edit_response("search", hits=[HIT, HIT])),
    ("no earlier route", edit_response("search after cutover", generation="g1")),
    ("route", edit_response("route", active="g1")),
    ("gate refuses a paused generation", edit_response("gate", code=None)),
    ("highest version wins", edit_response("delete", result="superseded")),
    ("feed misses nothing", lambda record: record["feed"]["response"]["changes"].pop()),
    ("feed is ordered", lambda record: record["feed"]["response"]["changes"].reverse()),
    ("feed is ordered", edit_response("feed", next="3")),
    ("no process exits by itself", edit_response("fault", exited=["node1"])),
    ("documented status", lambda record: record["search"].update(status=500)),
    ("rollback within 30 s", lambda record: record["rollback"].update(end=record["rollback"]["end"] + 30)),
    ("503 within 10 s", lambda record: record["refused put"].update(status=503, end=record["refused put"]["end"] + 10)),
    ("served without a fault", lambda record: record["search"].update(status=503)),
    ("visible within 5 s", edit_response("search", hits=[], stale=True))]

PAGE_EDITS: list[tuple[str, Callable[[Record], None]]] = [
    ("p: fresh page is exact", edit_response("page 1", hits=make_hits("a", "c"))),
    ("p: fresh page is exact", edit_response("page 2", hits=make_hits("b", "c"))),
    ("p: fresh page is exact", edit_response("page 2", hits=make_hits("c"))),
    ("p: fresh page is exact", lambda record: record["page 2"]["response"]["hits"][1].update(score=0.71 * SCORE)),
    ("p: statistics", edit_response("page 1", profile=EXACT_PROFILE)),
    ("p: fresh page is exact", edit_response("sorted page", hits=make_hits("a"))),
    ("p: fresh page is exact", edit_response("probe", hits=[])),
    ("p: only the last page lacks a cursor", edit_response("page 1", next_cursor=None)),
    ("p: only the last page lacks a cursor", edit_response("page 2", next_cursor="2")),
    ("p: total", edit_response("page 1", total=3)),
    ("p: total", edit_response("page 1", total=5, stale=True)),
    ("p: hit is a readable match", edit_response("page 2", hits=make_hits("c", "hidden"), stale=True)),
    ("p: hit is a readable match", edit_response("probe", hits=make_hits("a", "b"), stale=True)),
    ("no earlier route", edit_response("page 2", generation="g2")),
    ("racing: a readable document is found", lambda record: record["get"].update(status=404))]

BULK_EDITS: list[tuple[str, Callable[[Record], None]]] = [
    ("bulk lines apply in order", edit_item("bulk", 2, result="applied", version=1)),
    ("bulk lines apply in order", edit_item("bulk", 2, version=2)),
    ("bulk lines apply in order", edit_item("bulk", 0, result="duplicate")),
    ("bulk lines apply in order", edit_item("repeated bulk", 1, result="applied")),
    ("bulk marks lines that lost to a later one", edit_item("bulk", 2, superseded_by_later_line=True)),
    ("bulk marks lines that lost to a later one", edit_item("repeated bulk", 0, superseded_by_later_line=False)),
    ("bulk counts superseded permissions", edit_response("bulk", superseded_acl_count=0)),
    ("bulk counts superseded permissions", edit_response("repeated bulk", superseded_acl_count=2))]


def check_doctored_records() -> Verdict:
    verdict = Verdict()
    for make_passing_record, edits in [(make_record, EDITS), (make_page_record, PAGE_EDITS), (make_bulk_record, BULK_EDITS)]:
        violations = PageChecker(list(make_passing_record().values())).check_events().violations
        verdict.add_check("the unedited record passes", not violations, violations)
        for promise, apply_edit in edits:
            record = make_passing_record()
            apply_edit(record)
            violations = PageChecker(list(record.values())).check_events().violations
            verdict.add_check("a doctored record fails", promise in violations, promise, violations)
    return verdict
