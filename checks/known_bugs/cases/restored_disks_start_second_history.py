"""Reads must not miss the acknowledged writes that a fourth node holds for three of four partitions.
After `recover`, the cluster must become healthy and obey revocations.

The three first disks are restored across a reboot. The fourth node is paused meanwhile. With --control, they are restored without a reboot.
"""
import copy
import signal
import socket
import time

from local_cluster import Cluster, Process, log_event, poll_until, run_case, start_cluster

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


def run_scenario(is_control: bool) -> tuple[object, object]:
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
        missing_count = sum(cluster.send_request("GET", f"/v1/orgs/{org}/documents/t-2", timeout_seconds=1)[0] == 404 for org in ORGS)
        log_event(f"t-2 is reported missing in {missing_count} of {len(ORGS)} organizations")
        exit_code, output = cluster.run_command("recover", "--join", added_node.get_flag("--join"),
                                                "--credentials", f"{cluster.directory}/credentials", "--accept-data-loss")
        if exit_code == 3 and "second history" in output and not is_control:
            added_node.stop_process()
            exit_code, output = cluster.recover_without(added_node)
        assert exit_code == 0, output
        is_healthy = cluster.wait_until_healthy(20)
        for org in ORGS:
            cluster.require_success("PUT", f"/v1/orgs/{org}/documents/t-1/acl", {"version": 2, "allow": []})
        leak_count = sum("t-1" in str(cluster.summarize_search(org=org)) for org in ORGS for _ in range(20))
        assert is_healthy and leak_count == 0, f"after recover: {is_healthy=} {leak_count=}"
        return "missing_count=0", f"{missing_count=}"


if __name__ == "__main__":
    run_case(run_scenario)
