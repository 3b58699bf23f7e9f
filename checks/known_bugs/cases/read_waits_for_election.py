"""The leader cannot reach one follower, and is paused under writes. The two followers must answer a search without an election.

Requires root and nft. With --control, it reaches both.
"""
import itertools
import signal
import threading
import time

from local_cluster import log_event, run_case, start_cluster
from one_way_firewall_support import drop_packets, enter_network_namespace, get_port, restart_with_group

FIRST_GROUP_ID = 61000
WRITER_COUNT = 16
MAX_PAUSE_COUNT = 8  # Most pauses meet an entry that only the other follower has applied.
MAX_SECONDS = 0.5  # An election takes at least 0.8 s.


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        group_ids = {node: FIRST_GROUP_ID + index for index, node in enumerate(cluster.nodes)}
        for node, group_id in group_ids.items():
            restart_with_group(node, group_id)
            assert cluster.wait_until_healthy()
        time.sleep(10)  # The leadership returns to the preferred replica.
        cluster.put_document("ticket", 1, "ticket")
        replicas = cluster.require_success("GET", "/v1/cluster")["partitions"][0]["replicas"]
        leader_address = next(replica["address"] for replica in replicas if replica["state"] == "leader")
        leader, follower, _ = sorted(cluster.nodes, key=lambda node: node.get_flag("--listen") != leader_address)
        if not is_control:
            drop_packets(f"meta skgid {group_ids[leader]} tcp dport {get_port(follower)}", f"meta skgid {group_ids[follower]} tcp dport {get_port(leader)}")
        is_finished = threading.Event()

        def write_documents(document_id: str) -> None:
            for version in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count(1)):
                cluster.send_request("PUT", f"/v1/orgs/other/documents/{document_id}", {"version": version})

        for index in range(WRITER_COUNT):
            threading.Thread(target=write_documents, args=(f"t{index}",), daemon=True).start()
        durations: list[float] = []
        while len(durations) < MAX_PAUSE_COUNT and max(durations, default=0) < MAX_SECONDS:
            time.sleep(0.3)
            leader.send_signal(signal.SIGSTOP)
            start_time = time.monotonic()
            result = cluster.summarize_search()
            durations.append(time.monotonic() - start_time)
            leader.send_signal(signal.SIGCONT)
            assert result[0] == 200 and result[2] == "stale=False", result
        is_finished.set()
        log_event([round(duration, 2) for duration in durations])
        return {"is_prompt": True}, {"is_prompt": max(durations) < MAX_SECONDS}


if __name__ == "__main__":
    enter_network_namespace()
    run_case(run_scenario)
