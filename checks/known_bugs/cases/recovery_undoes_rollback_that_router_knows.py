"""A rollback stays in effect if a running router knows it, also if the router reaches the cluster only after `recover`.

The only survivor misses the rollback, and returns at a new address. --control keeps its address.
"""
from local_cluster import poll_until, run_case, start_cluster
from recovery_revives_token_that_router_knows import recover_from_survivor


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("ticket", 1, "ticket")
        cluster.build_generation("g2")
        cluster.require_success("POST", "/v1/generations/g2/cutover")
        assert cluster.wait_until_healthy()
        cluster.nodes[0].stop_process()
        cluster.require_success("POST", "/v1/rollback", {"from": "g2"})
        assert cluster.summarize_search()[1] == "g1"
        recover_from_survivor(cluster, moves_survivor=not is_control)
        poll_until(lambda: cluster.summarize_search()[1] == "g1", 10)
        return "g1", cluster.summarize_search()[1]


if __name__ == "__main__":
    run_case(run_scenario)
