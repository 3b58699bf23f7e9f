"""One damaged byte in the middle of the leader's log and a reboot of all nodes must not stop two intact replicas.

The followers stop just before the leader, which logs a write that is never acknowledged. With --control, no such write is sent.
"""
import glob
from pathlib import Path

from local_cluster import poll_until, run_case, start_cluster

MARKER = "firstticketbody"


def run_scenario(is_control: bool) -> tuple[bool, bool]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, f"ticket {MARKER}")
        for version in range(1, 20):
            cluster.put_document("t-2", version, "ticket")
        assert cluster.wait_until_healthy()
        leader_address = cluster.require_success("GET", "/v1/cluster")["partitions"][0]["leader"]
        *followers, leader = sorted(cluster.nodes, key=lambda node: node.get_flag("--listen") == leader_address)
        for node in followers:
            node.stop_process()
        if not is_control:
            assert cluster.send_request("PUT", "/v1/orgs/acme/documents/t-3", {"version": 1, "body": "ticket"}, timeout_seconds=0.3)[0] != 200
        leader.stop_process()
        path = Path(max(glob.glob(leader.get_flag("--data-dir") + "/state/log/*.wal")))
        content = bytearray(path.read_bytes())
        content[content.index(MARKER.encode())] ^= 1
        path.write_bytes(content)
        for node in cluster.nodes:
            node.remove_mark()
            node.start_process()
        return True, poll_until(lambda: cluster.summarize_search()[0] == 200, 40)


if __name__ == "__main__":
    run_case(run_scenario)
