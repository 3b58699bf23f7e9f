"""A voter of a control group of five stops while another is down, and leaves its shutdown token with a third, whose disk is then replaced.

When it returns, the control group must accept changes with it and two other voters. With --control, it stops while all voters run, and needs no token.
"""
import shutil
import signal

from local_cluster import log_event, poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "7", "--routers", "1", "--partitions", "1") as cluster:
        def list_control_replicas() -> list[dict[str, str]]:
            return cluster.require_success("GET", "/v1/cluster")["control"]["replicas"]

        def list_voter_ids() -> set[str]:
            return {replica["node_id"] for replica in list_control_replicas() if replica["state"] in ("leader", "follower")}

        assert cluster.wait_until_healthy()
        node_by_address = {node.get_flag("--listen"): node for node in cluster.nodes}
        *possible_holders, token_owner, missing_node = (node_by_address[replica["address"]] for replica in list_control_replicas())
        if not is_control:
            missing_node.stop_process()
        token_owner.stop_process(signal.SIGTERM)
        missing_node.stop_process()
        missing_node.start_process()
        assert poll_until(lambda: len(list_voter_ids()) == 4, 30)
        for node in possible_holders:
            previous_ids = list_voter_ids()
            node.stop_process()
            shutil.rmtree(node.get_flag("--data-dir"))
            node.start_process()
            assert poll_until(lambda: len(voter_ids := list_voter_ids()) == 4 and voter_ids != previous_ids, 40), list_control_replicas()
        running_voters = [node_by_address[replica["address"]] for replica in list_control_replicas() if replica["state"] in ("leader", "follower")]
        log_event(list_control_replicas())
        for node in running_voters[:2]:
            node.stop_process()
        token_owner.start_process()
        is_writable = poll_until(lambda: cluster.send_request("POST", "/v1/tokens", {"role": "admin"})[0] == 201, 15)
        assert not token_owner.has_exited()
        return {"is_writable": True}, {"is_writable": is_writable}


if __name__ == "__main__":
    run_case(run_scenario)
