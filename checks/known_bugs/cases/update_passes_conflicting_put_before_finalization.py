"""At cluster version 1, a line that is written behind a conflicting put must find its document hidden.

The redaction of t-17 reuses its version, and the next line sets its status to published. --control finalizes the upgrade first.
"""
import os

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, encode_lines, send_lines
from local_cluster import log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster(*SINGLE_NODE_FLAGS, binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        if is_control:
            assert cluster.run_command("upgrade", "finalize")[0] == 0
        assert send_lines(cluster, "acme", [build_put(7, "ticket password", attributes={"status": "draft"}, acl=build_acl(1, "everyone"))]) == [200]
        lines = [build_put(7, "ticket", attributes={"status": "draft"}), {"op": "set_attributes", "id": "t-17", "version": 8, "attributes": {"status": "published"}}]
        items = cluster.require_success("POST", "/v1/bulk", encode_lines("acme", lines))["items"]
        log_event(items)
        assert items[0]["status"] == 409
        answer = cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "eve", "filter": {"status": "published"}})
        return [], [hit["snippet"] for hit in answer["hits"]]


if __name__ == "__main__":
    run_case(run_scenario)
