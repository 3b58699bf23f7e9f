"""Assertions shared by the conformance checks, which run on a cluster without faults."""

import itertools
import time
from typing import Any

from cluster import Cluster
from http_client import Json, Response, get_document_path
from verdict import Verdict

DEFAULT_CODES = {400: "invalid_request", 401: "unauthenticated", 404: "not_found", 405: "invalid_request",
                 410: "generation_gone", 413: "too_large"}
PUBLIC_ACL: Json = {"version": 1, "allow": ["everyone"]}
MEBIBYTE = 1 << 20


class Session:
    """Alternates between the routers, and repeats a request that is refused only because of load."""

    def __init__(self, cluster: Cluster, verdict: Verdict) -> None:
        self.cluster = cluster
        self.verdict = verdict
        self.clients = itertools.cycle(cluster.clients)
        self.section = ""

    def send_request(self, method: str, path: str, body: Any = None) -> Response:
        deadline = time.monotonic() + 25
        while True:
            response = next(self.clients).send_request(method, path, body)
            if response.status == 429:
                self.expect_equal("Retry-After of a 429", "retry-after" in response.headers, True)
            if response.body.get("code") == "restoring":
                return response
            if (response.status not in (0, 429, 503) and not response.body.get("stale")) or response.end > deadline:
                return response
            time.sleep(0.3)

    def expect_equal(self, description: str, actual: object, expected: object) -> None:
        self.verdict.add_check(self.section, actual == expected,
                               description, f"expected={expected!r:.400}", f"actual={actual!r:.400}")

    def expect_response(self, method: str, path: str, body: Any = None, status: int = 200, /, **fields: object) -> Json:
        """Checks the status and the given fields, and that an error is a problem details object."""
        response = self.send_request(method, path, body)
        expected = {"HTTP status": status, "cache-control": "no-store", **fields}
        if status >= 400:
            expected = {"code": DEFAULT_CODES.get(status), "content-type": "application/problem+json",
                        "status": status} | expected
        actual = response.headers | response.body | {"HTTP status": response.status}
        self.expect_equal(f"{method} {path:.120} {body!r:.200} gave {response.body!r:.300}",
                          {name: actual.get(name) for name in expected}, expected)
        return response.body

    def put_document(self, org: str, document_id: str, body: str, **fields: object) -> None:
        """Omits the fields whose value is None."""
        document = {"version": 1, "body": body, "acl": PUBLIC_ACL, **fields}
        self.expect_response("PUT", get_document_path(org, document_id),
                             {name: value for name, value in document.items() if value is not None})

    def search_documents(self, org: str, query: str, **fields: object) -> Json:
        return {"hits": []} | self.expect_response("POST", f"/v1/orgs/{org}/search", {"query": query, "user": "u", **fields})

    def expect_hits(self, org: str, query: str, expected_ids: str, **fields: object) -> None:
        """expected_ids is separated by spaces, in any order."""
        hits = self.search_documents(org, query, **fields)["hits"]
        self.expect_equal(f"hits of org={org} query={query!r:.80} {fields}",
                          sorted(hit["id"] for hit in hits), sorted(expected_ids.split()))
