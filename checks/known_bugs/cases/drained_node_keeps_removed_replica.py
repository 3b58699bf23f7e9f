"""A drained node must finish the removal of its last replica before it exits, although a peer is paused.

With --control, no node is paused.
"""
import pathlib
import signal

from local_cluster import poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--nodes", "4", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket")
        addresses = [replica["address"] for replica in cluster.require_success("GET", "/v1/cluster")["partitions"][0]["replicas"]]
        drained, paused = [node for node in cluster.nodes if node.get_flag("--listen") in addresses][:2]
        segment_directory = pathlib.Path(drained.get_flag("--data-dir"), "state/replicas/segments/1")
        drained.stop_process(signal.SIGTERM)  # It writes its segments.
        drained.start_process()
        assert cluster.wait_until_healthy() and segment_directory.exists()
        if not is_control:
            paused.send_signal(signal.SIGSTOP)
        cluster.run_command("node", "drain", drained.get_flag("--listen"))
        assert poll_until(lambda: "is drained and retired" in pathlib.Path(drained.log_path).read_text(), 30)
        assert 'msg="removing replica" group=1' in pathlib.Path(drained.log_path).read_text()
        return [], [path.name for path in segment_directory.rglob("*.seg")]


if __name__ == "__main__":
    run_case(run_scenario)
