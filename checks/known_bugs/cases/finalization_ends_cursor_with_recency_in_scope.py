"""A cursor must survive `upgrade finalize` if its token may read the recency attribute, since its scores then reveal nothing.

With --control, the token has no list of attributes.
"""
import os

from local_cluster import log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster

SEARCH_PATH = "/v1/orgs/acme/search"


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1", binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t-{index}", "version": 1, "body": "ticket", "attributes": {"updated": f"2026-12-0{index}"},
                             "acl": {"version": 1, "allow": ["everyone"]}} for index in (1, 2, 3)])
        scheme = cluster.require_success("GET", "/v1/generations/g1")["scheme"]
        scheme["scorer"]["recency"] = {"attribute": "updated", "boost": 1}
        cluster.build_generation("g2", scheme)
        assert cluster.run_command("generation", "cutover", "g2")[0] == 0
        upgrade_cluster(cluster)
        claims = {"role": "search", "orgs": ["acme"], "user": "ann"} | ({} if is_control else {"attributes": ["updated"]})
        token = cluster.require_success("POST", "/v1/tokens", claims)["token"]
        request = {"query": "ticket", "user": "ann", "limit": 1}
        request["cursor"] = cluster.require_success("POST", SEARCH_PATH, request, token=token)["next_cursor"]
        cluster.require_success("POST", SEARCH_PATH, request, token=token)
        assert cluster.run_command("upgrade", "finalize")[0] == 0
        status, response = cluster.send_request("POST", SEARCH_PATH, request, token=token)
        log_event(status, response)
        return 200, status


if __name__ == "__main__":
    run_case(run_scenario)
