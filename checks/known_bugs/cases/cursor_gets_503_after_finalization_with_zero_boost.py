"""After `upgrade finalize`, an earlier cursor must get 200 or 410 from a router that has the cluster map, and not 503 with the advice to repeat it.

The scheme names a recency attribute with the boost 0, and the token does not list that attribute. With --control, the boost is 1.
"""
import os

from local_cluster import log_event, poll_until, run_case, start_cluster
from upgrade_support import upgrade_cluster

SEARCH_PATH = "/v1/orgs/acme/search"


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1", binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t-{index}", "version": 1, "body": "ticket", "attributes": {"updated": f"2026-12-0{index}"},
                             "acl": {"version": 1, "allow": ["everyone"]}} for index in (1, 2, 3)])
        scheme = cluster.require_success("GET", "/v1/generations/g1")["scheme"]
        scheme["scorer"]["recency"] = {"attribute": "updated", "boost": int(is_control)}
        cluster.build_generation("g2", scheme)
        log_event(cluster.require_success("GET", "/v1/generations/g2")["scheme"]["scorer"])
        assert cluster.run_command("generation", "cutover", "g2")[0] == 0
        upgrade_cluster(cluster)
        token = cluster.require_success("POST", "/v1/tokens", {"role": "search", "orgs": ["acme"], "user": "ann", "attributes": ["status"]})["token"]
        request = {"query": "ticket", "limit": 1}
        request["cursor"] = cluster.require_success("POST", SEARCH_PATH, request, token=token)["next_cursor"]
        assert cluster.run_command("upgrade", "finalize")[0] == 0
        is_answered = poll_until(lambda: cluster.send_request("POST", SEARCH_PATH, request, token=token)[0] in (200, 410), 8)
        log_event(cluster.send_request("POST", SEARCH_PATH, request, token=token))
        return True, is_answered


if __name__ == "__main__":
    run_case(run_scenario)
