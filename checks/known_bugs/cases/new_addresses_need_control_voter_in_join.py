"""After all addresses change at once, the cluster must return although --join names only a node outside the control group.

With --control, --join names every node.
"""
import contextlib
import socket
import sys
import traceback

from local_cluster import poll_until, start_cluster


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "4", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket")
        assert cluster.wait_until_healthy()
        [control_row] = [line for line in cluster.run_command("cluster")[1].splitlines() if line.startswith("control ")]
        [outside_node] = [node for node in cluster.nodes if node.get_flag("--listen") not in control_row.split()]
        processes = cluster.nodes + cluster.routers
        for process in processes:
            process.stop_process()
        with contextlib.ExitStack() as listeners:
            for node in cluster.nodes:
                listener = listeners.enter_context(socket.create_server(("127.0.0.1", 0)))
                node.set_flag("--listen", f"127.0.0.1:{listener.getsockname()[1]}")
        for process in processes:
            process.set_flag("--join", ",".join(node.get_flag("--listen") for node in (cluster.nodes if is_control else [outside_node])))
            process.start_process()
        is_served = poll_until(lambda: cluster.summarize_search()[0] == 200, 40)
        assert not any(process.has_exited() for process in processes)
        return "is_served=True", f"is_served={is_served}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)
