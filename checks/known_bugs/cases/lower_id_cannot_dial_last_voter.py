"""The node with the lowest ID cannot open connections to the second, which can open them to it. The third node is killed.

Revocations must succeed again within 30 s. Requires root and nftables. --control blocks the opposite direction.
"""
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from one_way_firewall_support import drop_packets, enter_network_namespace, get_port, list_node_ids, restart_with_group

GROUP_ID = 4242


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "3", "--routers", "1", "--partitions", "1") as cluster:
        node_by_id = dict(zip(list_node_ids(cluster), cluster.nodes))
        first, second, third = (node_by_id[node_id] for node_id in sorted(node_by_id))
        source, destination = (second, first) if is_control else (first, second)
        restart_with_group(source, GROUP_ID)
        cluster.put_document("ticket", 1, "ticket")
        assert cluster.wait_until_healthy()
        drop_packets(f"meta skgid {GROUP_ID} tcp dport {get_port(destination)}")
        time.sleep(10)
        cluster.put_document("ticket", 2, "ticket")
        third.stop_process()
        has_succeeded = poll_until(lambda: cluster.send_request("PUT", "/v1/orgs/acme/documents/ticket/acl", {"version": 3, "allow": []})[0] == 200, 30)
        log_event(cluster.run_command("cluster")[1])
        return {"has_succeeded": True}, {"has_succeeded": has_succeeded}


if __name__ == "__main__":
    enter_network_namespace()
    run_case(run_scenario)
