"""`token revoke --descendants` must revoke the tokens that the token created under 0.1.0.

--control creates both tokens after the upgrade.
"""
import os
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import Cluster, log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster


def create_tokens(cluster: Cluster) -> tuple[Any, Any]:
    parent = cluster.require_success("POST", "/v1/tokens", {"role": "admin"})
    return parent, cluster.require_success("POST", "/v1/tokens", {"role": "admin"}, token=parent["token"])


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS, binary=os.environ["GENSWITCH_3B1351C_BINARY"]) as cluster:
        earlier_tokens = None if is_control else create_tokens(cluster)
        upgrade_cluster(cluster)
        parent, child = earlier_tokens or create_tokens(cluster)
        cluster.require_success("GET", "/v1/tokens", token=child["token"])
        log_event("token revoke:", *cluster.run_command("token", "revoke", parent["id"], "--descendants"))
        assert cluster.send_request("GET", "/v1/tokens", token=parent["token"])[0] == 401
        return 401, cluster.send_request("GET", "/v1/tokens", token=child["token"])[0]


if __name__ == "__main__":
    run_case(run_scenario)
