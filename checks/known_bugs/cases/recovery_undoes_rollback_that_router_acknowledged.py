"""A rollback stays in effect if the router that has acknowledged it runs, also if that router was polling a silent node for the cluster map.

The only survivor is paused before the rollback, and returns at a new address. With --control, the other nodes are lost 4 s later.
"""
import signal
import time

from local_cluster import poll_until, run_case, start_cluster
from recovery_revives_token_that_router_knows import recover_from_survivor


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("ticket", 1, "ticket")
        cluster.build_generation("g2")
        cluster.require_success("POST", "/v1/generations/g2/cutover")
        assert cluster.wait_until_healthy()
        status = cluster.require_success("GET", "/v1/cluster")
        leader_addresses = {replica["address"] for group in [status["control"], *status["partitions"]] for replica in group["replicas"] if replica["state"] == "leader"}
        cluster.nodes.sort(key=lambda node: node.get_flag("--listen") in leader_addresses)
        cluster.nodes[0].send_signal(signal.SIGSTOP)
        # After each change of the map, the router polls the next node.
        for _ in range(4):
            cluster.require_success("POST", "/v1/tokens", {"role": "search"})
        cluster.require_success("POST", "/v1/rollback", {"from": "g2"})
        time.sleep(4 if is_control else 0)
        for node in reversed(cluster.nodes):
            node.stop_process()
        recover_from_survivor(cluster, moves_survivor=True)
        poll_until(lambda: cluster.summarize_search()[1] == "g1", 10)
        return "g1", cluster.summarize_search()[1]


if __name__ == "__main__":
    run_case(run_scenario)
