"""One text is damaged on both running replicas, and the third node is dead. Its drain must give the partition a third replica on the spare node.

With --control, the text stays intact on one running replica.
"""
import secrets
import signal

from local_cluster import log_event, poll_until, run_case, start_cluster
from unreadable_text_keeps_replica_lagging import flip_bit


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "4", "--routers", "1", "--partitions", "1") as cluster:
        def get_state_by_address() -> dict[str, str]:
            return {replica["address"]: replica["state"] for replica in cluster.require_success("GET", "/v1/cluster")["partitions"][0]["replicas"]}

        word = secrets.token_hex(12)
        cluster.put_document("damaged", 1, f"ticket {word}")
        cluster.put_document("other", 1, "printer", org="leaving")
        assert cluster.wait_until_healthy()
        addresses = get_state_by_address()
        dead_node, *running_nodes = [node for node in cluster.nodes if node.get_flag("--listen") in addresses]
        # An erasure flushes the texts and truncates the log.
        cluster.require_success("DELETE", "/v1/orgs/leaving")
        assert poll_until(lambda: all("removed deleted data" in open(node.log_path).read() for node in running_nodes), 60)
        dead_node.stop_process(signal.SIGKILL)
        for node in running_nodes[:1 if is_control else 2]:
            flip_bit(node.get_flag("--data-dir"), word.encode())
        assert poll_until(lambda: cluster.send_request("POST", f"/v1/nodes/{dead_node.get_flag('--listen')}/drain")[0] in (200, 202), 30)

        def count_voters() -> int:
            return sum(state in ("leader", "follower", "indexing") for state in get_state_by_address().values())

        poll_until(lambda: count_voters() == 3, 10)
        log_event(get_state_by_address())
        return {"voter_count": 3}, {"voter_count": count_voters()}


if __name__ == "__main__":
    run_case(run_scenario)
