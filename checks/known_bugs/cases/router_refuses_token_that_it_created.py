"""A router must accept the tokens that it has created, even if all members of the control group are killed right afterward.

Another node is paused, so the router's poll for the cluster map gets no answer. With --control, the members are killed 5 s later.
"""
import signal
import time

from local_cluster import poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "2") as cluster:
        assert cluster.wait_until_healthy()
        addresses = {replica["address"] for replica in cluster.require_success("GET", "/v1/cluster")["control"]["replicas"]}
        members = [node for node in cluster.nodes if node.get_flag("--listen") in addresses]
        other_node = next(node for node in cluster.nodes if node not in members)
        other_node.send_signal(signal.SIGSTOP)
        # After each change of the map, the router polls the next node.
        tokens = [cluster.require_success("POST", "/v1/tokens", {"role": "search"})["token"] for _ in range(2 * len(cluster.nodes))]
        time.sleep(5 if is_control else 0)
        for node in members:
            node.send_signal(signal.SIGKILL)
        other_node.stop_process()

        # A user token needs the registry, and any one partition.
        def get_status(token: str) -> int:
            return cluster.send_request("POST", "/v1/orgs/acme/user-tokens", {"user": "ann"}, token=token)[0]

        assert poll_until(lambda: cluster.send_request("GET", "/readyz")[0] == 200, 30)
        return {"is_accepted": True}, {"is_accepted": poll_until(lambda: get_status(tokens[-1]) in (200, 201), 10)}


if __name__ == "__main__":
    run_case(run_scenario)
