"""A put that repeats the stored content with a wider ACL must not pass an attribute update without an ID, which may be of its document.

The cluster is upgraded from 5489277e, and not finalized. --control finalizes the upgrade first.
"""
import os

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS, binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        if is_control:
            assert cluster.run_command("upgrade", "finalize")[0] == 0
        put = build_put(7, "ticket", attributes={"note": "password"})
        assert send_lines(cluster, "acme", [put | {"acl": build_acl(1, "group:agents")}]) == [200]
        statuses = send_lines(cluster, "acme", [{"op": "set_attributes", "version": 8, "attributes": {}}, put | {"acl": build_acl(2, "everyone")}])
        log_event("statuses:", statuses)
        assert statuses[0] == 400
        return None, cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve")[1].get("attributes")


if __name__ == "__main__":
    run_case(run_scenario)
