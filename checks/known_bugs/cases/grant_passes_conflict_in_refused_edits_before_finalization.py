"""A grant must not show the attributes that an update in its refused_edits was to replace, also if a put there has the update's version.

The cluster is upgraded from 5489277e, and not finalized. The sender writes both edits after the grant. --control finalizes the upgrade first.
"""
import json
import os
import urllib.request
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, encode_lines, send_lines
from local_cluster import log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS, binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        if is_control:
            assert cluster.run_command("upgrade", "finalize")[0] == 0
        cluster.put_document("t-17", 1, "ticket", allow=["user:ann"])
        # A hash is compared only with stored content of its version, so any two distinct ones describe these edits.
        refused_edits = [{"version": 2, "content_hash": "a1"}, {"version": 2, "content_hash": "b2", "attribute_update": True}]
        grant = {"op": "set_acl", "id": "t-17", "refused_edits": refused_edits} | build_acl(2, "user:ann", "user:eve")
        request = urllib.request.Request(f"http://{cluster.routers[0].get_flag('--listen')}/v1/bulk", encode_lines("acme", [grant]),
                                         {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/x-ndjson", "Genswitch-Withholding": "true"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=45) as response:
            status = json.load(response)["items"][0]["status"]
        log_event("grant:", status)
        assert status in (200, 424, 429), status
        edits: list[dict[str, Any]] = [build_put(2, "ticket", attributes={"note": "password"}),
                                       {"op": "set_attributes", "id": "t-17", "version": 2, "attributes": {"note": "redacted"}}]
        assert send_lines(cluster, "acme", edits) == [200, 409]
        return None, cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve")[1].get("attributes")


if __name__ == "__main__":
    run_case(run_scenario)
