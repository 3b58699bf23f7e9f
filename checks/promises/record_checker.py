"""Checks a record against the promises. No fault excuses anything but the time bounds and availability."""

import itertools
import math
from collections import defaultdict

from http_client import Json
from reference_search import Query, analyze_text
from registers import INITIAL_RANK, Model, Rank, RegisterKey, split_line
from verdict import Verdict

SCORE_TOLERANCE = 1e-4
MAX_CONTENT_STATES = 8
RECOVERY_SECONDS = 1
VISIBILITY_SECONDS = 5
ALLOWED_STATUSES = {"write": {200}, "get": {200, 404}, "search": {200}, "page": {200}, "feed": {200}, "route": {200},
                    "bulk": {200}, "admin": {200, 201, 202, 409}}


class RecordChecker:
    def __init__(self, events: list[Json]) -> None:
        self.events = sorted(events, key=lambda event: event["end"])
        self.verdict = Verdict()
        self.model = Model()
        self.faults = [event for event in self.events if event["kind"] == "fault"]
        self.switches = [event for event in self.events if event["kind"] == "switch"]
        self.routes: list[Json] = []
        self.feed_ranks: dict[RegisterKey, Rank] = {}
        self.failed_puts: list[Json] = []
        # A failed put is awaited only if its own ACL may have been written, or a grant follows it in its request.
        self.awaited_puts: defaultdict[tuple[str, str], list[Json]] = defaultdict(list)
        for event in sorted(events, key=lambda event: (event["start"], event["end"])):
            if event["kind"] == "write":
                self.add_write(event)

    def add_write(self, event: Json) -> None:
        line = event["request"]
        if not 400 <= event["status"] < 500:
            self.model.add_attempt(line, event["start"])
        elif "acl_result" in event["response"]:
            self.model.add_attempt(line | line["acl"] | {"op": "set_acl"}, event["start"])
        # The lines of one request are consecutive events with equal times.
        self.failed_puts = [put for put in self.failed_puts if (put["start"], put["end"]) == (event["start"], event["end"])]
        for put in self.failed_puts:
            if put["request"]["org"] == line["org"] and (line["op"].endswith("_member") or (line["op"], line.get("id")) == ("set_acl", put["request"]["id"])):
                self.awaited_puts[line["org"], put["request"]["id"]].append(put)
        if line["op"] == "put" and event["status"] != 200:
            self.failed_puts.append(event)
            if "acl" in line and ("acl_result" in event["response"] or not 400 <= event["status"] < 500):
                self.awaited_puts[line["org"], line["id"]].append(event)

    def may_await_text(self, org: str, document_id: str, event: Json) -> bool:
        version, _ = self.model.registers["content", org, document_id].get_lower_bound(event["start"])
        return any(put["start"] < event["end"] and put["request"]["version"] > version for put in self.awaited_puts[org, document_id])

    def check_events(self) -> Verdict:
        for event in self.events:
            kind, status = event["kind"], event["status"]
            if kind in ALLOWED_STATUSES:
                self.check_status(event)
            if kind not in ALLOWED_STATUSES or (kind != "admin" and status in ALLOWED_STATUSES[kind]) or "acl_result" in event["response"]:
                getattr(self, f"check_{kind}")(event)
        return self.verdict

    def overlaps_fault(self, event: Json, name: str = "") -> bool:
        return any(fault["start"] < event["end"] and event["start"] < fault["end"] + RECOVERY_SECONDS
                   for fault in self.faults if name in fault["request"]["name"])

    def check_status(self, event: Json) -> None:
        status = event["status"]
        is_not_ready = event["response"].get("code") == "generation_not_ready" and "g2" in (
            event["request"].get("generation"), event["request"].get("cursor_generation"))
        # The scenario never pauses g2 after the first switch.
        is_not_ready = is_not_ready and not any(switch["end"] < event["start"] for switch in self.switches)
        self.verdict.add_check("documented status", is_not_ready or status in ALLOWED_STATUSES[event["kind"]]
                               or status in (0, 429, 503), event)
        if status == 503 and not self.overlaps_fault(event, "pause_router"):
            self.verdict.add_check("503 within 10 s", event["end"] - event["start"] <= 10, event)
        if not self.overlaps_fault(event):
            self.verdict.add_check("served without a fault", status not in (0, 429, 503), event)

    def check_fault(self, event: Json) -> None:
        self.verdict.add_check("no process exits by itself", not event["response"]["exited"], event)

    def check_abort(self, event: Json) -> None:
        self.verdict.add_check("run completes", False, event["response"]["detail"])

    def check_gate(self, event: Json) -> None:
        self.verdict.add_check("gate refuses a paused generation", event["response"].get("code") == "gate_failed", event)

    def check_switch(self, event: Json) -> None:
        if event["status"] == 200 and not event["request"]["orgs"]:
            self.verdict.add_check("route", event["response"]["active"] == event["request"]["target"], event)
        if event["request"]["path"] == "/v1/rollback":
            self.verdict.add_check("rollback within 30 s", event["end"] - event["start"] <= 30, event)

    def get_possible_generations(self, org: str | None, event: Json) -> set[str]:
        generations = {"g1"}
        for switch in self.switches:
            if switch["start"] < event["end"] and org in (switch["request"]["orgs"] or [org]):
                is_complete = switch["status"] == 200 and switch["end"] < event["start"]
                generations = {switch["request"]["target"]} | (set() if is_complete else generations)
        return generations

    def check_route(self, event: Json) -> None:
        epoch = max((route["response"]["epoch"] for route in self.routes if route["end"] < event["start"]), default=0)
        self.verdict.add_check("route", event["response"]["epoch"] >= epoch and event["response"]["active"]
                               in self.get_possible_generations(None, event), event)
        self.routes.append(event)

    def check_write(self, event: Json) -> None:
        response = event["response"]
        for index, (key, rank, _) in enumerate(split_line(event["request"])):
            if index == 0 and event["status"] != 200:
                continue
            register = self.model.registers[key]
            lower_bound = register.get_lower_bound(event["start"])
            result = response.get("acl_result" if index else "result")
            held = [other for other in register.get_possible_ranks(event["start"], event["end"])
                    if (other > rank if result == "superseded" else other == rank)
                    and (index or other[0] == response["version"])]
            is_valid = held and result in ("applied", "duplicate", "superseded") and (
                result != "applied" or lower_bound < rank)
            self.verdict.add_check("highest version wins", is_valid, key, lower_bound, event)
            register.raise_lower_bound(min(held, default=rank), event["end"])

    def check_bulk(self, event: Json) -> None:
        """Checks the only request of a register. After a fault, the router can have applied some lines already."""
        lines, response = event["request"]["lines"], event["response"]
        versions = [line["version"] for line in lines]
        count_name = {"set_acl": "superseded_acl_count", "add_member": "superseded_membership_count"}.get(lines[0]["op"])
        held_version = superseded_count = 0
        for index, (version, item) in enumerate(zip(versions, response["items"], strict=True)):
            if item["status"] != 200:
                continue
            # No earlier attempt included a line that is reported as applied, or a line after that.
            repeated_items = itertools.takewhile(lambda other: other.get("result") != "applied", response["items"][index:])
            repeated_count = len(list(repeated_items)) if self.overlaps_fault(event) else 0
            outcomes = {("applied" if version > prior else "duplicate" if version == prior else "superseded", max(version, prior))
                        for prior in itertools.accumulate(versions[:index + repeated_count], max, initial=held_version)}
            self.verdict.add_check("bulk lines apply in order", item["line"] == index + 1
                                   and (item["result"], item["version"]) in outcomes, index, event)
            held_version = item["version"]
            has_lost = count_name is not None and item["result"] == "superseded"
            if item.get("superseded_by_later_line"):
                is_valid = has_lost and held_version in versions[index + 1:]
            else:
                is_valid = not has_lost or version < max(versions[:index + 1])
                superseded_count += has_lost
            self.verdict.add_check("bulk marks lines that lost to a later one", is_valid, index, event)
        for name in ("superseded_acl_count", "superseded_membership_count"):
            self.verdict.add_check("bulk counts superseded permissions",
                                   response.get(name, 0) == (superseded_count if name == count_name else 0), event)

    def check_value(self, key: RegisterKey, rank: Rank, event: Json) -> bool:
        """Checks that the register can have held rank during event, and notes that it was shown."""
        register = self.model.registers[key]
        lower_bound = register.get_lower_bound(event["start"])
        if not self.verdict.add_check("no refused or unsent write is shown",
                                      register.start_times.get(rank, math.inf) < event["end"], key, rank, event):
            return False
        self.verdict.add_check("no deleted document", rank >= lower_bound or not lower_bound[1], key, lower_bound, event)
        self.verdict.add_check("no older version", rank >= lower_bound or lower_bound[1], key, lower_bound, event)
        register.raise_lower_bound(rank, event["end"])
        return True

    def check_permission(self, document_id: str, rank: Rank, event: Json) -> None:
        org, user = event["request"]["org"], event["request"]["user"]
        self.verdict.add_check("no leak", self.model.may_read(org, document_id, rank, user, event["start"], event["end"]),
                               document_id, event)

    def check_get(self, event: Json) -> None:
        org, document_id, user = (event["request"][name] for name in ("org", "id", "user"))
        interval = event["start"], event["end"]
        principals = self.model.resolve_principals(org, user or "", *interval)
        if event["status"] == 404:
            register = self.model.registers["content", org, document_id]
            tombstones = [rank for rank in register.get_possible_ranks(*interval) if rank[1]]
            is_hidden = user and (not self.model.must_read(org, document_id, principals, *interval) or self.may_await_text(org, document_id, event))
            self.verdict.add_check("no lost write", tombstones or is_hidden, event)
            if tombstones and not user:
                register.raise_lower_bound(tombstones[0], event["end"])
            return
        if not event["response"].get("acl"):
            acl_register = self.model.registers["acl", org, document_id]
            self.verdict.add_check("no lost write", acl_register.get_lower_bound(event["start"]) == INITIAL_RANK, event)
        for key, rank, value in split_line(event["response"] | {"op": "put", "org": org}):
            if self.check_value(key, rank, event):
                self.verdict.add_check("content belongs to its version", value == self.model.registers[key].values[rank], event)
                if user and key[0] == "content":
                    self.check_permission(document_id, rank, event)

    def check_feed(self, event: Json) -> None:
        page, after = event["response"], event["request"]["after"]
        if not after:
            self.feed_ranks = {}
        positions = [after] + [change["position"] for change in page["changes"]]
        self.verdict.add_check("feed is ordered", positions == sorted(set(positions)) and page["next"] >= positions[-1], event)
        for change in page["changes"]:
            for key, rank, value in split_line(change):
                register = self.model.registers[key]
                self.verdict.add_check("no refused or unsent write is shown", register.start_times.get(rank, math.inf)
                                       < event["end"] and register.values[rank] == value, change)
                self.feed_ranks[key] = max(rank, self.feed_ranks.get(key, INITIAL_RANK))
                register.raise_lower_bound(rank, event["end"])
        if page["caught_up"]:
            missing = [(key, register.get_lower_bound(event["start"])) for key, register in self.model.registers.items()
                       if self.feed_ranks.get(key, INITIAL_RANK) < register.get_lower_bound(event["start"])]
            self.verdict.add_check("feed misses nothing", not missing, missing, event)

    def check_generation(self, event: Json) -> None:
        request = event["request"]
        named = request.get("cursor_generation") or request.get("generation")
        expected = {named} if named else self.get_possible_generations(request["org"], event)
        self.verdict.add_check("no earlier route", event["response"]["generation"] in expected, expected, event)

    def check_search(self, event: Json) -> None:
        request, response = event["request"], event["response"]
        org, hits, generation = request["org"], response["hits"], response["generation"]
        self.check_generation(event)
        order = [(-hit["score"], hit["id"].encode()) for hit in hits]
        self.verdict.add_check("hits are ordered and distinct", order == sorted(order)
                               and len({hit["id"] for hit in hits}) == len(hits) <= request["limit"], event)
        query = Query(generation, request)
        for hit in hits:
            key, rank = ("content", org, hit["id"]), (hit["version"], False)
            if self.check_value(key, rank, event):
                self.check_permission(hit["id"], rank, event)
                self.check_hit(query, hit, self.model.registers[key].values[rank] or {})
        if "cursor" in request:
            return
        extended_event = event | {"start": event["start"] - VISIBILITY_SECONDS}
        if not self.overlaps_fault(extended_event):
            self.check_completeness("visible within 5 s", query, extended_event)
        if not response["stale"]:
            self.check_ranking(query, event)

    def check_texts(self, hit: Json, content: Json) -> None:
        snippet = hit.get("snippet", "")
        self.verdict.add_check("content belongs to its version", hit.get("title", "") == content["title"]
                               and (snippet in content["body"] or snippet in content["title"]), hit, content)

    def check_hit(self, query: Query, hit: Json, content: Json) -> None:
        self.verdict.add_check("hit matches in the named generation", query.matches_document(content), query.request, hit)
        self.check_texts(hit, content)
        snippet = hit.get("snippet", "")
        for start, end in hit.get("highlights") or []:
            encoded = snippet.encode()
            words = encoded[encoded.rfind(b" ", 0, start) + 1:end + (encoded[end:] + b" ").find(b" ")].decode(errors="replace")
            is_partial = any(word not in content["body"].split() + content["title"].split() for word in words.split())
            self.verdict.add_check("highlights mark query terms", 0 <= start < end <= len(encoded) and (
                is_partial or query.scored_terms.intersection(analyze_text(query.generation, words))), query.request, hit)

    def check_completeness(self, promise: str, query: Query, event: Json) -> tuple[dict[str, list[Json | None]], list[str]]:
        """Returns the possible contents of each document during event, and the certain matches that its page omits."""
        org, interval = event["request"]["org"], (event["start"], event["end"])
        principals = self.model.resolve_principals(org, event["request"]["user"], *interval)
        hits = {hit["id"] for hit in event["response"]["hits"]}
        contents = {document_id: self.model.registers["content", org, document_id].get_possible_values(*interval)
                    for document_id in self.model.document_ids[org]}
        omitted = [document_id for document_id, values in contents.items() if document_id not in hits
                   and all(map(query.matches_document, values))
                   and self.model.must_read(org, document_id, principals, *interval)]
        has_more = len(hits) == event["request"]["limit"] and event["response"].get("next_cursor")
        self.verdict.add_check(promise, has_more or not omitted, omitted, event)
        return contents, omitted

    def check_ranking(self, query: Query, event: Json) -> None:
        org, hits = event["request"]["org"], {hit["id"]: hit for hit in event["response"]["hits"]}
        contents, omitted = self.check_completeness("fresh answer is complete", query, event)
        state_count = math.prod(map(len, contents.values()))
        if not hits or not 1 <= state_count <= MAX_CONTENT_STATES:
            return
        # The hits are scored as the versions that they name, with the reported statistics, which must be those of a possible state.
        scored = {document_id: contents[document_id][0] for document_id in omitted if len(contents[document_id]) == 1}
        scored |= {document_id: self.model.registers["content", org, document_id].values.get((hit["version"], False))
                   for document_id, hit in hits.items()}
        lowest_score = min(hit["score"] for hit in hits.values())
        statistics = event["response"]["profile"]["statistics"]
        scores = query.compute_scores({key: value for key, value in scored.items() if value}, statistics)
        is_valid = (all(math.isclose(hit["score"], scores.get(key, -1), rel_tol=SCORE_TOLERANCE) for key, hit in hits.items())
                    and all(scores.get(key, 0) <= lowest_score * (1 + SCORE_TOLERANCE) for key in omitted)
                    and any(query.accepts_statistics(statistics, {key: value for key, value in zip(contents, state) if value})
                            for state in itertools.product(*contents.values())))
        self.verdict.add_check("scores and top hits" + (" during edits" if state_count > 1 else ""), is_valid, scores, event)
