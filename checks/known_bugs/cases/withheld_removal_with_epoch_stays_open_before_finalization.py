"""A withheld removal must close its membership, also if it has the version of a repaired mistake and the current epoch.

The cluster is upgraded from 5489277e, and not finalized. --control repairs a mistake with another version.
"""
import json
import os

from local_cluster import log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    removal = {"op": "remove_member", "org": "acme", "group": "agents", "principal": "user:eve"}
    stuck_version = 1000 if is_control else 5
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1", binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        cluster.put_document("t-17", 1, "ticket", allow=["group:agents"])
        cluster.write_bulk([removal | {"version": stuck_version}])
        exit_code, output = cluster.run_command("repair", "acme", "--group", "agents", "--principal", "user:eve", "--stuck-version", str(stuck_version),
                                                "--min-stuck-version", str(stuck_version), "--", "echo", '{"op": "add_member", "version": 2}')
        assert exit_code == 0, output
        lines = [{"op": "set_acl", "org": "acme", "id": "other", "version": 1, "allow": ["legal"]}, removal | {"version": 5, "epoch": 1},
                 {"op": "put", "org": "acme", "id": "t-17", "version": 2, "body": "ticket password"}]
        items = cluster.require_success("POST", "/v1/bulk", "\n".join(map(json.dumps, lines)).encode())["items"]
        log_event(items)
        assert items[0]["status"] == 400 and items[2]["status"] == 200
        return [], [hit["snippet"] for hit in cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "eve"})["hits"]]


if __name__ == "__main__":
    run_case(run_scenario)
