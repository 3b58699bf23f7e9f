"""While the routers run the new release and the nodes the previous one, a withheld line that revokes nothing must close no register.

The documented downgrade replaces the nodes before the routers. With --control, the nodes keep the new release.
"""
import json
import os
import signal

from local_cluster import Cluster, Process, log_event, run_case, start_cluster

PREVIOUS_BINARY = os.environ["GENSWITCH_5489277E_BINARY"]


def replace_binaries(cluster: Cluster, processes: list[Process], binary: str) -> None:
    for process in processes:
        process.stop_process(signal.SIGTERM)
        process.argv[0] = binary
        process.start_process()
        assert cluster.wait_until_healthy()


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1", binary=PREVIOUS_BINARY) as cluster:
        cluster.put_document("t-1", 1, "ticket", allow=["group:agents"])
        cluster.require_success("PUT", "/v1/orgs/acme/groups/agents/members/user:ann?version=1")
        replace_binaries(cluster, cluster.nodes + cluster.routers, os.environ["GENSWITCH_BINARY"])
        assert cluster.require_success("GET", "/v1/upgrade")["latest_version"] == 2
        if not is_control:
            replace_binaries(cluster, cluster.nodes, PREVIOUS_BINARY)
        lines = [{"op": "put", "org": "acme", "id": "t-2", "version": 1, "body": 5},
                 {"op": "add_member", "org": "acme", "group": "agents", "principal": "user:ann", "version": 2}]
        items = cluster.require_success("POST", "/v1/bulk", "\n".join(map(json.dumps, lines)).encode())["items"]
        log_event(items)
        assert items[0]["status"] == 400
        log_event("search of ann:", cluster.summarize_search())
        return 200, cluster.send_request("GET", "/v1/orgs/acme/documents/t-1?user=ann")[0]


if __name__ == "__main__":
    run_case(run_scenario)
