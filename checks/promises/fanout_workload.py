"""Clients of organizations that span many partitions. Each search has exactly one right answer, despite concurrent writes."""

import itertools
import random
from collections.abc import Iterator

from http_client import Client, Json, get_document_path
from workload import USERS, WORDS, Schedule, Workload, make_acl, make_content, make_search_request

# Document counts. Edits change only trailing spaces, so they replace index entries and keep every score.
RANKED_ORGS = {"ranked-wide": 6000, "ranked-deep": 3000}
QUERY_COUNT = 30
RACING_USER_COUNT = 4
# The documents of each racing user. Only the last role is ever readable while it matches, and its IDs sort last.
RACING_ROLES = ["acl", "content", "deny", "readable"]
DOCUMENTS_PER_ROLE = 5


def make_ranked_put(org: str, index: int, version: int) -> Json:
    """Word frequencies are skewed: some posting lists have many blocks, and some terms are absent from most partitions."""
    generator = random.Random(f"ranked {org} {index}")
    weights = [0.6**rank for rank in range(len(WORDS))]
    title, body = (" ".join(generator.choices(WORDS, weights, k=generator.choice(lengths)))
                   for lengths in ([0, 1, 1, 3], [1, 2, 2, 5, 8, 13, 40]))
    if org == "ranked-deep" and index % 3 == 0:
        # Long unique terms make segments large enough for worker processes, at little cost to the reference search.
        body += "".join(f" {generator.getrandbits(800)}" for _ in range(30))
    return {"op": "put", "org": org, "id": f"d{index}", "version": version, "title": title, "body": body + " " * (version % 5),
            "attributes": make_content(org, f"d{index}", 1)["attributes"]}


def make_membership(org: str, group: str, principal: str, version: int, is_member: bool = True) -> Json:
    return {"op": "add_member" if is_member else "remove_member", "org": org, "group": group, "principal": principal,
            "version": version}


def list_racing_ids(user: str, role: str) -> list[str]:
    return [f"{role}-{user}-{index}" for index in range(DOCUMENTS_PER_ROLE)]


def generate_racing_steps(user_index: int) -> Iterator[list[Json]]:
    """Yields batches that move a user between two groups forever. The first batch is the initial state.

    Each state gives the same answer. Memberships from one state with documents from another give a wrong one.
    """
    user, versions = f"r{user_index}", itertools.count(1)
    member = f"group:team-{user}" if user_index % 2 else f"user:{user}"
    first_group, second_group = f"first-{user}", f"second-{user}"

    def make_lines(role: str, operation: str, **fields: object) -> list[Json]:
        return [{"op": operation, "org": "racing", "id": document_id, "version": next(versions), **fields}
                for document_id in list_racing_ids(user, role)]

    def hand_over(group: str) -> list[Json]:
        return (make_lines("readable", "set_acl", allow=[f"group:{group}"])
                + make_lines("deny", "set_acl", allow=[f"user:{user}"], deny=[f"group:{group}"]))

    yield [make_membership("racing", f"team-{user}", f"user:{user}", 1), make_membership("racing", first_group, member, next(versions)),
           *hand_over(first_group), *make_lines("content", "set_acl", allow=[f"group:{second_group}"]),
           *(line for role in RACING_ROLES if role != "content" for line in make_lines(role, "put", body="vpn"))]
    for current, other in itertools.cycle([(first_group, second_group), (second_group, first_group)]):
        yield (make_lines("acl", "set_acl", allow=[f"group:{other}"])
               + (make_lines("content", "put", body="vpn") if other == second_group else []))
        yield make_lines("acl", "set_acl", allow=[]) + make_lines("content", "put", body="token")
        yield [make_membership("racing", other, member, next(versions))]
        yield hand_over(other)
        yield [make_membership("racing", current, member, next(versions), False)]


class FanoutWorkload(Workload):
    def __init__(self, clients: list[Client], seed: int) -> None:
        super().__init__(clients, seed)
        generator = random.Random(f"queries {seed}")
        self.queries = [{name: request[name] for name in ("query", "operator")}
                        for request in (make_search_request(generator) for _ in range(QUERY_COUNT))]
        self.queries += [{"query": " ".join(WORDS[:count]), "operator": operator}
                         for count in (1, 2, 4, 12) for operator in ("and", "or")]
        self.racing_steps = [generate_racing_steps(index) for index in range(RACING_USER_COUNT)]
        self.unclaimed_steps = list(self.racing_steps)
        self.serial_numbers = itertools.count(2)

    def list_schedules(self) -> list[Schedule]:
        return [(self.edit_ranked_documents, 0.1, 20), (self.read_ranked_pages, 0.05, 60), (self.probe_freshness, 0.3, 30),
                (self.move_racing_user, 0.01, RACING_USER_COUNT), (self.read_racing_documents, 0.015, 100)]

    def acknowledge_lines(self, client: Client, lines: list[Json]) -> bool:
        """Repeats each line until it is acknowledged. Returns False if the workload stops first."""
        while lines := [line for line, status in zip(lines, self.attempt_lines(client, lines)) if status != 200]:
            if self.stop_event.wait(0.2):
                return False
        return True

    def load_documents(self) -> None:
        for org, document_count in RANKED_ORGS.items():
            self.acknowledge_lines(self.clients[0], [
                make_membership(org, "a", "user:u1", 1), make_membership(org, "b", "group:a", 1), make_membership(org, "c", "user:u2", 1),
                *(make_ranked_put(org, index, 1) | {"acl": make_acl(org, f"d{index}", 1)} for index in range(document_count))])
        for steps in self.racing_steps:
            self.acknowledge_lines(self.clients[0], next(steps))

    def read_pages(self, generator: random.Random, org: str, request: Json, max_page_count: int, **context: object) -> None:
        context["sequence_id"] = next(self.serial_numbers)
        for _ in range(max_page_count):
            page = self.send_search(generator, org, request, "page", **context).body
            if not page.get("next_cursor"):
                return
            request, context["cursor_generation"] = request | {"cursor": page["next_cursor"]}, page["generation"]

    def edit_ranked_documents(self, generator: random.Random) -> None:
        org = generator.choice(list(RANKED_ORGS))
        indexes = generator.sample(range(RANKED_ORGS[org]), generator.choice([1] * 20 + [10] * 5 + [400]))
        self.send_lines(generator, [make_ranked_put(org, index, next(self.serial_numbers)) for index in indexes])

    def read_ranked_pages(self, generator: random.Random) -> None:
        request = make_search_request(generator) | generator.choice(self.queries) | {
            "limit": generator.choice([1, 3, 10, 10, 10, 40]), "total": generator.random() < 0.1}
        if generator.random() < 0.1:
            request["sort"] = {"attribute": "updated", "order": generator.choice(["asc", "desc"])}
        self.read_pages(generator, generator.choice(["ranked-wide"] * 2 + ["ranked-deep"]), request, generator.choice([1, 1, 2, 6]))

    def move_racing_user(self, generator: random.Random) -> None:
        """Runs until the workload stops. A batch starts only after the previous one was acknowledged."""
        if self.stop_event.is_set():
            return
        for lines in self.unclaimed_steps.pop():
            if not self.acknowledge_lines(generator.choice(self.clients), lines) or self.stop_event.wait(generator.choice([0, 0, 0.02, 0.1])):
                return

    def read_racing_documents(self, generator: random.Random) -> None:
        user = f"r{generator.randrange(RACING_USER_COUNT)}"
        if generator.random() < 0.2:
            role = generator.choice(RACING_ROLES)
            document_id = generator.choice(list_racing_ids(user, role))
            response = generator.choice(self.clients).send_request("GET", f"{get_document_path('racing', document_id)}?user={user}")
            self.record_response("get", {"org": "racing", "id": document_id, "user": user, "is_readable": role == "readable"}, response)
            return
        request = {"query": "vpn", "user": user, "limit": generator.choice([2, 100, 100]), "total": generator.random() < 0.1}
        self.read_pages(generator, "racing", request, DOCUMENTS_PER_ROLE, expected_ids=list_racing_ids(user, "readable"))

    def probe_freshness(self, generator: random.Random) -> None:
        """Follows each acknowledgement by the same search on another router. No other document has the term or the ID."""
        name = str(next(self.serial_numbers))
        document = {"org": "probed", "id": f"probe{name}"}  # A query also finds the document whose ID it is.
        for version, (line, is_visible) in enumerate([
                (document | {"op": "put", "body": name, "acl": {"version": 1, "allow": [f"user:{name}"]}}, True),
                (document | {"op": "set_acl", "allow": [f"group:{name}"]}, False),
                (make_membership("probed", name, f"user:{name}", 0), True),
                (make_membership("probed", name, f"user:{name}", 0, False), False),
                (document | {"op": "set_acl", "allow": [f"user:{name}"]}, True),
                (document | {"op": "put", "body": "token"}, False),
                (document | {"op": "put", "title": name}, True),
                (document | {"op": "delete"}, False)], 1):
            writer, reader = generator.sample(self.clients, 2)
            if not self.acknowledge_lines(writer, [line | {"version": version}]):
                return
            self.send_search(generator, "probed", {"query": name, "user": name, "limit": 10}, "page", reader,
                             sequence_id=next(self.serial_numbers), expected_ids=[document["id"]] * is_visible)
            is_readable = is_visible or line.get("body") == "token"
            self.send_search(generator, "probed", {"query": document["id"], "user": name, "limit": 10}, "page", reader,
                             sequence_id=next(self.serial_numbers), expected_ids=[document["id"]] * is_readable)

    def read_final_state(self, generator: random.Random) -> None:
        """Reads every document that each user may read, in both generations."""
        for org, generation, user in itertools.product(RANKED_ORGS, ("g1", "g2"), USERS):
            self.read_pages(generator, org, {"query": " ".join(WORDS[:12]), "operator": "or", "user": user, "limit": 1000,
                                             "snippets": False, "generation": generation}, RANKED_ORGS[org])
