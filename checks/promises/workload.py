"""Concurrent clients that record what they send and receive."""

import itertools
import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait

from cluster import wait_until
from http_client import Client, Json, Response, get_document_path, make_event
from reference_search import VOCABULARY
from registers import split_line

# Document count, and share of the writes. Rare writes leave one possible state, so scores can be compared exactly.
ORGS = {"split-hot": (30, 45), "small-hot": (6, 35), "split-idle": (80, 2), "growing": (60, 4), "small-idle": (20, 2),
        "imported": (200, 2)}
USERS = ["u1", "u2", "u3"]
GROUPS = ["a", "b", "c", "d"]
MEMBERS = [f"user:{user}" for user in USERS] + [f"group:{group}" for group in GROUPS]
WORDS = list(VOCABULARY)
# An action, its mean interval in seconds and its concurrency limit.
Schedule = tuple[Callable[[random.Random], object], float, int]


def make_content(org: str, document_id: str, version: int) -> Json:
    """Content is a function of its arguments, so concurrent writers never conflict."""
    generator = random.Random(f"content {org} {document_id} {version}")
    text_generator = random.Random(f"text {org} {document_id} {version // 4}")  # Some edits change only attributes.
    return {"title": " ".join(text_generator.choices(WORDS, k=text_generator.randrange(4))),
            "body": " ".join(text_generator.choices(WORDS, k=text_generator.choice([0, 2, 5, 8, 13, 30]))),
            "attributes": {"status": generator.choice(["open", "pending", "closed"]),
                           "tags": generator.sample(["x", "y", "z"], generator.randrange(1, 3)),
                           "updated": 2**60 + generator.randrange(10)}}


def make_acl(org: str, document_id: str, version: int) -> Json:
    generator = random.Random(f"acl {org} {document_id} {version}")
    return {"version": version, "allow": generator.sample(MEMBERS + ["everyone"], generator.choice([0, 1, 2, 3, 3])),
            "deny": generator.sample(MEMBERS, generator.choice([0, 0, 1]))}


def make_put(org: str, document_id: str, version: int) -> Json:
    return {"op": "put", "org": org, "id": document_id, "version": version, **make_content(org, document_id, version)}


def make_search_request(generator: random.Random) -> Json:
    parts = generator.sample(WORDS, generator.choice([1, 1, 2, 3]))
    if generator.random() < 0.15:
        parts[0] = generator.choice(['"{}"', "“{}”"]).format(" ".join(generator.choices(WORDS, k=2)))
    elif generator.random() < 0.15:
        parts[0] += " OR " + generator.choice(WORDS)
    if generator.random() < 0.1:
        parts[0] = "title:" + parts[0]
    if generator.random() < 0.2:
        parts.append("-" + generator.choice(WORDS))
    request = {"query": " ".join(parts), "user": generator.choice(USERS), "operator": generator.choice(["and", "or"]),
               "limit": generator.choice([3, 10, 1000]), "snippets": generator.random() < 0.3}
    if generator.random() < 0.25:
        request["filter"] = generator.choice(
            [{"status": ["open", "pending"]}, {"tags": "x"}, {"updated": {"gte": 2**60 + 3, "lt": 2**60 + 8}}])
    return request


class Workload:
    def __init__(self, clients: list[Client], seed: int) -> None:
        self.clients = clients
        self.seed = seed
        self.events: list[Json] = []
        self.errors: list[str] = []
        self.stop_event = threading.Event()
        self.version_lock = threading.Lock()
        self.versions: Counter[tuple[str, ...]] = Counter()
        self.feed_position = ""
        self.threads = [threading.Thread(target=self.schedule_action, args=schedule, daemon=True)
                        for schedule in self.list_schedules()]

    def list_schedules(self) -> list[Schedule]:
        return [(self.write_and_read, 0.025, 200), (self.read_randomly, 0.01, 300), (self.import_documents, 4, 2),
                (self.read_feed_page, 0.2, 1), (self.write_new_register, 0.1, 50)]

    def schedule_action(self, action: Callable[[random.Random], object], interval_seconds: float, concurrency: int) -> None:
        """Starts actions open-loop, so that requests keep arriving while earlier ones wait for a failed node."""
        generator = random.Random(f"{self.seed} {action.__name__}")
        running: set[Future[object]] = set()
        with ThreadPoolExecutor(concurrency) as executor:
            while not self.stop_event.wait(generator.uniform(0, 2 * interval_seconds)):
                finished, running = wait(running, timeout=0)
                self.errors += [repr(future.exception()) for future in finished if future.exception()]
                if len(running) < concurrency:
                    running.add(executor.submit(action, random.Random(generator.random())))

    def record_response(self, kind: str, request: Json, response: Response) -> Response:
        self.events.append(make_event(kind, request, response))
        return response

    def choose_version(self, generator: random.Random, *key: str) -> int:
        """Returns a new highest version, or one time in four a late or repeated one."""
        with self.version_lock:
            if self.versions[key] and generator.random() < 0.25:
                return max(1, self.versions[key] - generator.randrange(5))
            self.versions[key] += 2
            return self.versions[key]

    def make_write(self, generator: random.Random) -> Json:
        org = generator.choices(list(ORGS), [share for _, share in ORGS.values()])[0]
        document_id = f"d{generator.randrange(ORGS[org][0])}"
        draw = generator.random()
        if draw < 0.2:
            group, principal = generator.choice(GROUPS), generator.choice(MEMBERS)
            return {"op": "add_member" if draw < 0.06 else "remove_member", "org": org, "group": group,
                    "principal": principal, "version": self.choose_version(generator, org, group, principal)}
        acl = make_acl(org, document_id, self.choose_version(generator, "acl", org, document_id))
        if draw < 0.4:
            return {"op": "set_acl", "org": org, "id": document_id, **acl}
        version = self.choose_version(generator, "content", org, document_id)
        if draw < 0.52:
            return {"op": "delete", "org": org, "id": document_id, "version": version}
        return make_put(org, document_id, version) | ({"acl": acl} if draw < 0.75 else {})

    def attempt_lines(self, client: Client, lines: list[Json]) -> list[int]:
        """Sends lines once, and returns the status of each."""
        return self.record_writes(lines, client.send_write(lines[0]) if len(lines) == 1 else client.send_bulk(lines))

    def record_writes(self, lines: list[Json], response: Response) -> list[int]:
        items = response.body.get("items") or [response.body | {"status": response.status}] * len(lines)
        for line, item in zip(lines, items, strict=True):
            self.record_response("write", line, Response(item["status"], item, response.start, response.end))
        return [item["status"] for item in items]

    def send_lines(self, generator: random.Random, lines: list[Json]) -> None:
        """Repeats each line until it is acknowledged. A line that is refused at once is abandoned, unless a grant may await it."""
        awaited_puts = [line for line in lines if line["op"] == "put" and (len(lines) > 1 or "acl" in line)]
        retry_count = 0
        while lines:
            statuses = self.attempt_lines(generator.choice(self.clients), lines)
            lines = [line for line, status in zip(lines, statuses)
                     if status in (0, 503) or (status == 429 and (retry_count or line in awaited_puts))]
            retry_count += 1
            if lines:
                time.sleep(0.5)
            if self.stop_event.is_set():
                lines = [line for line in lines if line in awaited_puts and retry_count < 120]

    def load_documents(self) -> None:
        lines = [make_put(org, f"d{index}", 1) | {"acl": make_acl(org, f"d{index}", 1)}
                 for org, (document_count, _) in ORGS.items() for index in range(document_count)]
        self.send_lines(random.Random(self.seed), lines)

    def import_documents(self, generator: random.Random) -> None:
        """Rewrites a whole organization in one bulk request, which takes the path of large batches."""
        self.send_lines(generator, [
            make_put("imported", f"d{index}", self.choose_version(generator, "content", "imported", f"d{index}"))
            for index in range(ORGS["imported"][0])])
        self.send_search(generator, "imported", make_search_request(generator))

    def write_new_register(self, generator: random.Random) -> None:
        """Sends one bulk request with distinct versions of a register that no other request writes."""
        name = f"n{generator.getrandbits(64):x}"
        line = generator.choice([{"op": "delete", "id": name}, {"op": "set_acl", "id": name},
                                 {"op": "add_member", "group": name, "principal": "user:u"}])
        lines = [line | {"org": "bulk-order", "version": version} for version in generator.sample(range(1, 5), 4)]
        response = generator.choice(self.clients).send_bulk(lines)
        self.record_writes(lines, self.record_response("bulk", {"lines": lines}, response))

    def write_and_read(self, generator: random.Random) -> None:
        lines = [self.make_write(generator) for _ in range(generator.choice([1] * 9 + [6]))]
        self.send_lines(generator, lines)
        # The same broad query at once, which a result cache would answer wrongly.
        self.send_search(generator, lines[0]["org"], {
            "query": "vpn token reset printer key", "operator": "or", "user": generator.choice(USERS),
            "limit": 1000, "snippets": False})

    def send_search(self, generator: random.Random, org: str, request: Json, kind: str = "search",
                    client: Client | None = None, **context: object) -> Response:
        if not request.keys() & {"cursor", "generation"} and generator.random() < 0.3:
            request = request | {"generation": generator.choice(["g1", "g2"])}
        response = (client or generator.choice(self.clients)).send_request("POST", f"/v1/orgs/{org}/search", request | {"profile": True})
        if "profile" in response.body:
            response.body["profile"] = {"statistics": response.body["profile"].get("statistics")}
        return self.record_response(kind, request | {"org": org} | context, response)

    def read_document(self, client: Client, org: str, document_id: str, user: str | None) -> Response:
        response = client.send_request("GET", get_document_path(org, document_id) + (f"?user={user}" if user else ""))
        return self.record_response("get", {"org": org, "id": document_id, "user": user}, response)

    def read_randomly(self, generator: random.Random) -> None:
        org, client, draw = generator.choice(list(ORGS)), generator.choice(self.clients), generator.random()
        if draw < 0.03:
            self.record_response("route", {}, client.send_request("GET", "/v1/route"))
        elif draw < 0.25:
            self.read_document(client, org, f"d{generator.randrange(ORGS[org][0])}", generator.choice(USERS + [None] * 3))
        else:
            request = make_search_request(generator)
            page = self.send_search(generator, org, request).body
            if page.get("next_cursor") and generator.random() < 0.4:
                time.sleep(generator.uniform(0, 0.3))
                self.send_search(generator, org, request | {"cursor": page["next_cursor"]},
                                 cursor_generation=page["generation"])

    def read_feed_page(self, generator: random.Random) -> bool:
        """Returns whether the feed has caught up."""
        path = f"/v1/changes?after={self.feed_position}&limit={generator.choice([7, 100, 1000])}"
        response = generator.choice(self.clients).send_request("GET", path)
        self.record_response("feed", {"after": self.feed_position}, response)
        self.feed_position = response.body.get("next", self.feed_position)
        return bool(response.body.get("caught_up"))

    def list_written_documents(self) -> set[tuple[str, ...]]:
        return {key[1:] for event in self.events if event["kind"] == "write"
                for key, _, _ in split_line(event["request"]) if key[0] == "content"}

    def read_final_state(self, generator: random.Random) -> None:
        """Reads every document, both generations of every organization, and the whole feed from its start."""
        for org, generation, user in itertools.product(ORGS, ("g1", "g2"), USERS):
            request = {"query": " ".join(WORDS), "operator": "or", "user": user, "limit": 1000, "generation": generation}
            wait_until(f"fresh answer for org={org}", lambda: self.send_search(
                generator, org, request).body.get("stale") is False)
        for org, document_id in sorted(self.list_written_documents()):
            wait_until(f"GET of id={document_id}", lambda: self.read_document(
                generator.choice(self.clients), org, document_id, None).status in (200, 404))
        self.feed_position = ""
        wait_until("caught_up", lambda: self.read_feed_page(generator))
