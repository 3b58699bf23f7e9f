"""Two nodes start without their volumes in turn, and then restart with them together. Their partition must accept writes.

With --control, they restart with their volumes one at a time.
"""
import os
import signal

from local_cluster import Process, log_event, poll_until, run_case, start_cluster


def restart_with_directory(nodes: list[Process], previous_suffix: str, next_suffix: str) -> None:
    """Rename each data directory to previous_suffix, and replace it with the one that has next_suffix, if that exists."""
    for node in nodes:
        node.stop_process(signal.SIGKILL)
    for node in nodes:
        directory = node.get_flag("--data-dir")
        os.rename(directory, directory + previous_suffix)
        if os.path.exists(directory + next_suffix):
            os.rename(directory + next_suffix, directory)
        node.start_process()


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        def list_node_ids() -> set[str]:
            return {replica["node_id"] for replica in cluster.require_success("GET", "/v1/cluster")["partitions"][0]["replicas"]}

        def replace_directory(node: Process, previous_suffix: str, next_suffix: str) -> None:
            previous_ids = list_node_ids()
            restart_with_directory([node], previous_suffix, next_suffix)
            assert poll_until(lambda: list_node_ids() != previous_ids, 60) and cluster.wait_until_healthy()

        cluster.put_document("ticket", 1, "ticket")
        nodes = cluster.nodes[:2]
        for node in nodes:
            replace_directory(node, ".volume", ".mount_point")
        log_event("both successors are voters")
        if is_control:
            for node in nodes:
                replace_directory(node, ".mount_point", ".volume")
        else:
            restart_with_directory(nodes, ".mount_point", ".volume")
        is_writable = poll_until(lambda: cluster.send_request("PUT", "/v1/orgs/acme/documents/ticket", {"version": 2})[0] == 200, 15)
        assert not any(node.has_exited() for node in cluster.nodes)
        return {"is_writable": True}, {"is_writable": is_writable}


if __name__ == "__main__":
    run_case(run_scenario)
