"""Two running voters of a control group of five are drained at once, in a cluster of six, while two others hang.

Both must leave the control group, which must keep a majority of running voters. With --control, only one voter hangs.
"""
import signal

from local_cluster import log_event, poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "7", "--routers", "1", "--partitions", "1") as cluster:
        def get_control_states() -> dict[str, str]:
            return {replica["address"]: replica["state"] for replica in cluster.require_success("GET", "/v1/cluster")["control"]["replicas"]}

        def start_drain(address: str) -> None:
            assert poll_until(lambda: cluster.send_request("POST", f"/v1/nodes/{address}/drain")[0] in (200, 202), 30)

        def list_running_voters() -> list[str]:
            return [address for address, state in get_control_states().items() if state in ("leader", "follower")]

        assert cluster.wait_until_healthy()
        node_by_address = {node.get_flag("--listen"): node for node in cluster.nodes}
        surplus_address = min(node_by_address.keys() - get_control_states().keys())
        start_drain(surplus_address)
        assert node_by_address[surplus_address].has_exited(60) and cluster.wait_until_healthy()
        followers = [address for address, state in get_control_states().items() if state == "follower"]
        assert len(followers) == 4, followers
        drained_addresses, paused_addresses = followers[:2], followers[3 if is_control else 2:]
        for address in paused_addresses:
            node_by_address[address].send_signal(signal.SIGSTOP)
        # Each placement round now waits a second for the paused nodes, so both drains fall into one round.
        assert poll_until(lambda: len(list_running_voters()) == 5 - len(paused_addresses), 30)
        for address in drained_addresses:
            start_drain(address)
        has_left = poll_until(lambda: len(voters := list_running_voters()) >= 2 and not set(voters) & set(drained_addresses), 40)
        log_event(get_control_states(), "drained:", drained_addresses, "paused:", paused_addresses)
        return {"drained_voters_have_left": True}, {"drained_voters_have_left": has_left}


if __name__ == "__main__":
    run_case(run_scenario)
