"""The `recover` command that `genswitch cluster` prints must not list a running survivor as lost.

While the second node is down, the first moves to a new address. The third is then lost, and the second returns at a new address too,
and reaches nobody. With --control, its --join has the first node's new address.
"""
import re
import socket

from local_cluster import Process, log_event, poll_until, run_case, start_cluster


def move_node(node: Process) -> None:
    node.stop_process()
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        node.set_flag("--listen", f"127.0.0.1:{reservation.getsockname()[1]}")
    node.start_process()


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket")
        assert cluster.wait_until_healthy()
        first_node, second_node, lost_node = cluster.nodes
        former_address = second_node.get_flag("--listen")
        second_node.stop_process()
        move_node(first_node)
        assert poll_until(lambda: first_node.get_flag("--listen") in cluster.run_command("cluster")[1], 30)
        cluster.require_success("POST", "/v1/tokens", {"role": "search"})
        lost_node.stop_process()
        if is_control:
            second_node.set_flag("--join", first_node.get_flag("--listen"))
        move_node(second_node)
        assert poll_until(lambda: second_node.get_flag("--listen") in cluster.run_command("cluster")[1], 30 if is_control else 5) or not is_control
        output = cluster.run_command("cluster")[1]
        log_event(output)
        assert not second_node.has_exited() and ("genswitch recover" in output or second_node.get_flag("--listen") in output)
        lost_addresses = [address for value in re.findall(r"--lost ([\d.:,]+)", output) for address in value.split(",")]
        return {"lists_survivor": False}, {"lists_survivor": former_address in lost_addresses}


if __name__ == "__main__":
    run_case(run_scenario)
