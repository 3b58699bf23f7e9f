"""A sender that follows grant_awaits must find its documents readable after the corrected request.

One request on an idle cluster has an invalid membership, and then attribute updates that repeat what 32 documents of 6.4 MB have stored.
With --control, the documents have 4 KB.
"""
import collections
import random
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, encode_lines, send_lines
from local_cluster import run_case, start_cluster

DOCUMENT_COUNT = 32


def run_scenario(is_control: bool) -> tuple[int, int]:
    ids = [f"t-{index}" for index in range(DOCUMENT_COUNT)]
    updates: list[dict[str, Any]] = [{"op": "set_attributes", "id": document_id, "version": 2, "attributes": {"status": "open"}} for document_id in ids]
    membership = {"op": "add_member", "group": "agents", "principal": "user:eve", "version": 1}
    generator = random.Random(1)
    words = [f"{generator.getrandbits(60):x}" for _ in range(300)]
    text = " ".join(generator.choices(words, k=250 if is_control else 400_000))
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        for document_id in ids:
            cluster.put_document(document_id, 1, text)
        cluster.write_bulk([update | {"org": "acme"} for update in updates])
        items = cluster.require_success("POST", "/v1/bulk", encode_lines("acme", [membership | {"principal": "eve"}, *updates]))["items"][1:]
        assert all(item["status"] == 424 for item in items), items
        print("grant_awaits:", collections.Counter(str(item["grant_awaits"]) for item in items))
        awaits = [{"op": "await_text", "id": document_id} | item["grant_awaits"] for document_id, item in zip(ids, items)]
        assert set(send_lines(cluster, "acme", awaits)) == {200}
        cluster.write_bulk([line | {"org": "acme"} for line in [membership, *updates]])
        return 0, sum(cluster.send_request("GET", f"/v1/orgs/acme/documents/{document_id}?user=ann")[0] == 404 for document_id in ids)


if __name__ == "__main__":
    run_case(run_scenario)
