"""All voters of a split's child are lost. `recover` must take its keys from a reader of the parent that was paused during the split.

The reader resumes with the split's record in its socket. With --control, it restarts instead, and needs a snapshot.
"""
import shutil
import signal
import time
from typing import Any

from local_cluster import Cluster, Process, log_event, poll_until, run_case, start_cluster

DOCUMENT_IDS = [f"t-{index}" for index in range(8)]


def get_partitions(cluster: Cluster) -> list[dict[str, Any]]:
    return cluster.require_success("GET", "/v1/cluster")["partitions"]


def find_node(cluster: Cluster, address: str) -> Process:
    return next(node for node in cluster.nodes if node.get_flag("--listen") == address)


def has_reader_after_searches(cluster: Cluster) -> bool:
    for _ in range(100):
        cluster.summarize_search()
    return bool(get_partitions(cluster)[0].get("readers"))


def is_child_on_other_node(cluster: Cluster) -> bool:
    partitions = get_partitions(cluster)
    return len(partitions) == 2 and partitions[1]["healthy"] and partitions[1]["leader"] not in ("", partitions[0]["leader"])


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "3", "--routers", "1") as cluster:
        for process in cluster.nodes + cluster.routers:
            process.stop_process()
        for node in cluster.nodes:
            shutil.rmtree(node.get_flag("--data-dir"))
            node.start_process()
        assert cluster.run_command("init", "--join", cluster.nodes[0].get_flag("--join"), "--credentials", f"{cluster.directory}/credentials",
                                   "--partitions", "1", "--replicas", "1", "--hot-reads-per-second", "5")[0] == 0
        cluster.routers[0].start_process()
        for document_id in DOCUMENT_IDS:
            cluster.put_document(document_id, 1, "ticket")
        assert poll_until(lambda: has_reader_after_searches(cluster), 60)
        reader = find_node(cluster, get_partitions(cluster)[0]["readers"][0])
        reader.send_signal(signal.SIGSTOP)
        cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 2})
        assert poll_until(lambda: is_child_on_other_node(cluster), 40), get_partitions(cluster)
        time.sleep(2)
        lost_node = find_node(cluster, get_partitions(cluster)[1]["leader"])
        lost_node.stop_process()
        if is_control:
            reader.stop_process()
            reader.start_process()
        reader.send_signal(signal.SIGCONT)
        time.sleep(3)
        exit_code, output = cluster.recover_without(lost_node)
        log_event(output.splitlines()[-1])
        hits = cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "ann"})["hits"] if exit_code == 0 else []
        return len(DOCUMENT_IDS), len(hits)


if __name__ == "__main__":
    run_case(run_scenario)
