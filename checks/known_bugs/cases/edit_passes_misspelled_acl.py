"""A put revokes ann's access, but misspells acl. She must not read the text of a later put in that bulk request.

With --control, the put misspells title instead.
"""
import json

from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    put, acl = {"op": "put", "org": "acme", "id": "t-1"}, {"version": 2, "allow": ["group:legal"]}
    lines = [put | {"version": 2} | ({"acl": acl, "titel": "a"} if is_control else {"acls": acl}), put | {"version": 3, "body": "secret"}]
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket", allow=["user:ann"])
        items = cluster.require_success("POST", "/v1/bulk", "\n".join(map(json.dumps, lines)).encode())["items"]
        assert [item["status"] for item in items] in ([400, 200], [400, 424]), items
        status, document = cluster.send_request("GET", "/v1/orgs/acme/documents/t-1?user=ann")
        assert status in (200, 404), document
        return [], [document["body"]] if status == 200 and document["body"] != "ticket" else []


if __name__ == "__main__":
    run_case(run_scenario)
