"""A rollback that only a late router knows must be repeated after `recover`, also if a rollout of a corrected generation has begun since.

The only survivor misses the rollback and the first stage, and returns at a new address. --control omits the stage.
"""
from local_cluster import log_event, poll_until, run_case, start_cluster
from recovery_revives_token_that_router_knows import recover_from_survivor


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("ticket", 1, "ticket")
        cluster.build_generation("g2")
        cluster.require_success("POST", "/v1/generations/g2/cutover")
        assert cluster.wait_until_healthy()
        cluster.nodes[0].stop_process()
        cluster.require_success("POST", "/v1/rollback", {"from": "g2"})
        cluster.build_generation("g3")
        if not is_control:
            cluster.require_success("POST", "/v1/generations/g3/cutover", {"orgs": ["pilot"]})
        assert cluster.summarize_search()[1] == "g1"
        recover_from_survivor(cluster, moves_survivor=True)
        poll_until(lambda: cluster.summarize_search()[1] == "g1", 15)
        log_event(cluster.require_success("GET", "/v1/route"))
        return "g1", cluster.summarize_search()[1]


if __name__ == "__main__":
    run_case(run_scenario)
