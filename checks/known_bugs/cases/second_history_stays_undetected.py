"""Restored disks must not serve a second history without an acknowledged revocation, even if they never reach a node of the first.

The disks of A, B and C are copied. D then replaces C, and the revocation is acknowledged. The copies are started after a reboot, and take a write.
D stays down. --control starts it.
"""
import signal
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from reboots_hide_second_history import list_replica_addresses, reboot_nodes

DOCUMENT_PATH = "/v1/orgs/acme/documents/salaries"


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "4", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("salaries", 1, "ticket", allow=["user:ann"])
        addresses = list_replica_addresses(cluster)
        copied_nodes = [node for node in cluster.nodes if node.get_flag("--listen") in addresses]
        [later_node] = [node for node in cluster.nodes if node not in copied_nodes]
        for node in copied_nodes:
            node.save_disk()
            assert cluster.wait_until_healthy()
        assert cluster.run_command("node", "drain", copied_nodes[2].get_flag("--listen"))[0] == 0
        assert later_node.get_flag("--listen") in list_replica_addresses(cluster)
        cluster.require_success("PUT", f"{DOCUMENT_PATH}/acl", {"version": 2, "allow": []})
        time.sleep(1)
        for process in later_node, cluster.routers[0]:
            process.stop_process(signal.SIGTERM)

        reboot_nodes(copied_nodes, restores_disks=True)
        cluster.routers[0].start_process()
        cluster.put_document("note", 1, "note")
        if is_control:
            later_node.start_process()
        is_detected = poll_until(lambda: "diverged" in cluster.run_command("cluster")[1], 30 if is_control else 5)
        status, _ = cluster.send_request("GET", f"{DOCUMENT_PATH}?user=ann", timeout_seconds=3)
        log_event(f"{is_detected=} {status=}")
        return "diverged", "diverged" if is_detected else f"undetected, and the revoked user gets {status}"


if __name__ == "__main__":
    run_case(run_scenario)
