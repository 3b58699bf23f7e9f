"""A leader has freed its ballast for an erasure. Another program then leaves it less space than that ballast had.

The other two replicas have space, so no revocation may be refused. Requires user namespaces. With --control, that node is a follower.
"""
import collections
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from delaying_proxy import DelayingProxy
from local_cluster import log_event, poll_until, run_case, start_cluster
from node_disk_support import move_node_to_tmpfs, use_free_space
from small_disk_support import enter_mount_namespace

# The first is above the reserve of 256 MiB, but too little to allocate the ballast of 32 MiB again.
LEADERSHIP_FREE_BYTES, FINAL_FREE_BYTES = 280 << 20, 16 << 20


def has_file(directory: str, name: str) -> bool:
    return any(name in file_names for _, _, file_names in os.walk(directory))


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        def get_leader_address() -> str | None:
            replicas = cluster.require_success("GET", "/v1/cluster")["partitions"][0]["replicas"]
            return next((replica["address"] for replica in replicas if replica["state"] == "leader"), None)

        assert cluster.wait_until_healthy()
        leader_address = get_leader_address()
        node = next(node for node in cluster.nodes if (node.get_flag("--listen") == leader_address) != is_control)
        proxy = DelayingProxy()
        for follower in [other for other in cluster.nodes if other.get_flag("--listen") != leader_address]:
            proxy.restart_node(follower)
            assert cluster.wait_until_healthy()
        with move_node_to_tmpfs(cluster, node) as mount_point:
            # These texts delay the scrub by several seconds, in which the node frees its ballast.
            cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t{index}", "version": 1, "body": os.urandom(20_000).hex()} for index in range(500)])
            cluster.require_success("DELETE", "/v1/orgs/leaving")
            assert cluster.wait_until_healthy()
            use_free_space(mount_point, FINAL_FREE_BYTES)
            assert poll_until(lambda: has_file(mount_point, "ballast.reserved"), 40)
            assert poll_until(lambda: "removed deleted data" in Path(node.log_path).read_text(), 70)
            filler_path = f"{mount_point}/filler"
            os.truncate(filler_path, os.path.getsize(filler_path) + shutil.disk_usage(mount_point).free - LEADERSHIP_FREE_BYTES)
            assert poll_until(lambda: get_leader_address() == leader_address, 40)
            proxy.delay_seconds = 0.05  # This lengthens the transfer of the leadership.
            with ThreadPoolExecutor(64) as pool:
                responses = []
                for index in range(300):
                    if index == 20:
                        use_free_space(mount_point, FINAL_FREE_BYTES)
                    responses.append(pool.submit(cluster.send_request, "PUT", f"/v1/orgs/acme/documents/t{index}/acl", {"version": 2, "allow": []}))
                    time.sleep(0.015)
            status_counts = collections.Counter(response.result()[0] for response in responses)
            log_event(status_counts)
            assert has_file(mount_point, "ballast.reserved"), "the node has allocated its ballast again"
            assert is_control or get_leader_address() != leader_address, "the leader has not noticed its full disk"
            return [200], sorted(status_counts)


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)
