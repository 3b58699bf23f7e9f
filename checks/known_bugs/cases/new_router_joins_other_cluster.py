"""A restarted router must not acknowledge a revocation in another cluster that has the same credentials.

That cluster's node has taken over one address of --join, and the other two are down. With --control they keep running.
"""
import sys
import traceback

from local_cluster import log_event, poll_until, start_cluster

DOCUMENT_PATH = "/v1/orgs/acme/documents/t-1"


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        *own_nodes, foreign_node = cluster.nodes
        [router] = cluster.routers
        cluster.put_document("t-1", 1, "ticket")
        assert cluster.wait_until_healthy()
        stopped_nodes = [] if is_control else own_nodes
        for process in router, foreign_node, *stopped_nodes:
            process.stop_process()
        address = foreign_node.get_flag("--listen")
        foreign_node.set_flag("--data-dir", f"{cluster.directory}/foreign")
        foreign_node.set_flag("--join", address)
        foreign_node.start_process()
        exit_code, output = cluster.run_command("init", "--join", address, "--credentials", f"{cluster.directory}/credentials", "--replicas", "1")
        assert exit_code == 0, output

        router.start_process()
        is_acknowledged = poll_until(lambda: cluster.send_request("PUT", f"{DOCUMENT_PATH}/acl", {"version": 2, "allow": []})[0] == 200, 30)
        assert is_acknowledged or not is_control

        for process in router, foreign_node:
            process.stop_process()
        for process in *stopped_nodes, router:
            process.start_process()
        cluster.require_success("GET", DOCUMENT_PATH)
        status = cluster.send_request("GET", f"{DOCUMENT_PATH}?user=ann")[0]
        log_event(f"is_acknowledged={is_acknowledged}, status of ann's read: {status}")
        assert status in (200, 404), status
        return "is_revocation_lost=False", f"is_revocation_lost={is_acknowledged and status == 200}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)
