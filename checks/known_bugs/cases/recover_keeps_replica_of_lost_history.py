"""After `recover`, the cluster must become healthy and obey revocations, although an added node kept replicas of the lost history.

The three first disks are restored across a reboot. The fourth node is paused meanwhile. With --control, they are restored without a reboot.
"""
import copy
import signal
import socket
import sys
import time
import traceback

from local_cluster import Cluster, Process, log_event, poll_until, start_cluster

ORGS = [f"org{index}" for index in range(12)]


def add_node(cluster: Cluster) -> Process:
    node = copy.copy(cluster.nodes[0])
    node.argv, node.log_path = list(node.argv), f"{cluster.directory}/logs/node4.log"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        node.set_flag("--listen", f"127.0.0.1:{listener.getsockname()[1]}")
    for flag in ("--data-dir", "--mark-dir"):
        node.set_flag(flag, node.get_flag(flag) + "-added")
    node.start_process()
    cluster.nodes.append(node)
    return node


def is_balanced(cluster: Cluster) -> bool:
    status = cluster.require_success("GET", "/v1/cluster")
    return status["healthy"] and [node["replica_count"] for node in status["nodes"]] == [3] * 4


def run_scenario(is_control: bool) -> bool:
    with start_cluster("--routers", "1", "--partitions", "4") as cluster:
        restored_nodes = list(cluster.nodes)
        for org in ORGS:
            cluster.put_document("t-1", 1, "ticket", org=org)
        for node in restored_nodes:
            node.save_disk()
            assert cluster.wait_until_healthy()
        for version in range(1, 300):
            cluster.write_bulk([{"op": "put", "org": org, "id": "t-2", "version": version} for org in ORGS])
        added_node = add_node(cluster)
        assert poll_until(lambda: is_balanced(cluster), 90)

        added_node.send_signal(signal.SIGSTOP)
        for node in restored_nodes:
            node.stop_process()
        for node in restored_nodes:
            node.restore_disk()
            if not is_control:
                node.remove_mark()
            node.start_process()
        time.sleep(6)
        added_node.send_signal(signal.SIGCONT)
        time.sleep(3)
        exit_code, output = cluster.run_command("recover", "--join", added_node.get_flag("--join"),
                                                "--credentials", f"{cluster.directory}/credentials", "--accept-data-loss")
        assert exit_code == 0, output
        is_healthy = cluster.wait_until_healthy(20)
        for org in ORGS:
            cluster.require_success("PUT", f"/v1/orgs/{org}/documents/t-1/acl", {"version": 2, "allow": []})
        leak_count = sum("t-1" in str(cluster.summarize_search(org=org)) for org in ORGS for _ in range(20))
        kept_count = sum(cluster.send_request("GET", f"/v1/orgs/{org}/documents/t-2")[0] == 200 for org in ORGS)
        log_event(cluster.run_command("cluster")[1])
        log_event(f"healthy: {is_healthy}; searches with the revoked document: {leak_count}; organizations that kept t-2: {kept_count}")
        return not is_healthy or leak_count > 0


if __name__ == "__main__":
    try:
        sys.exit(int(run_scenario("--control" in sys.argv)))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
