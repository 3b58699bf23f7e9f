"""A bulk request has invalid lines, their corrections and a membership change. Sending it twice must leave the documents readable.

The corrections and the membership change are withheld, and sent again after the first attempt. With --control, it is sent once.
"""
import json

from local_cluster import run_case, start_cluster

LINES: list[dict[str, object]] = [
    {"op": "set_acl", "id": "acl", "version": 2, "allow": ["agents"]},
    {"op": "set_acl", "id": "acl", "version": 2, "allow": ["group:agents"]},
    {"op": "put", "id": "text", "version": 2, "subject": "ticket"},
    {"op": "put", "id": "text", "version": 2, "title": "ticket"},
    {"op": "add_member", "group": "agents", "principal": "user:ann", "version": 1},
]


def run_scenario(is_control: bool) -> tuple[list[int], list[int]]:
    document_ids = ("acl", "text")
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        for document_id in document_ids:
            cluster.put_document(document_id, 1, "ticket", allow=["group:agents"])
        for attempt in range(1 if is_control else 2):
            items = cluster.require_success("POST", "/v1/bulk", "\n".join(json.dumps({"org": "acme", **line}) for line in LINES).encode())["items"]
            assert [item["status"] for item in items] == [400, 424, 400, 424, 200 if attempt else 424], items
            if not attempt:
                cluster.write_bulk([{"org": "acme", **line} for line, item in zip(LINES, items) if item["status"] == 424])
        return [200, 200], [cluster.send_request("GET", f"/v1/orgs/acme/documents/{document_id}?user=ann")[0] for document_id in document_ids]


if __name__ == "__main__":
    run_case(run_scenario)
