"""A restarted router must not acknowledge a revocation in another cluster that has the same credentials and the address of --join.

With --control, the router keeps running.
"""
from local_cluster import poll_until, run_case, start_cluster

DOCUMENT_PATH = "/v1/orgs/acme/documents/t-1"


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        [node], [router] = cluster.nodes, cluster.routers
        restarted_processes, own_directory = [node] if is_control else [node, router], node.get_flag("--data-dir")

        def restart_with_directory(data_directory: str) -> None:
            for process in restarted_processes:
                process.stop_process()
            node.set_flag("--data-dir", data_directory)
            for process in restarted_processes:
                process.start_process()

        cluster.put_document("t-1", 1, "ticket")
        restart_with_directory(f"{cluster.directory}/other")
        exit_code, output = cluster.run_command("init", "--join", node.get_flag("--listen"), "--credentials", "credentials", "--replicas", "1")
        assert exit_code == 0, output
        is_acknowledged = poll_until(lambda: cluster.send_request("PUT", f"{DOCUMENT_PATH}/acl", {"version": 2, "allow": []})[0] == 200, 30)
        restart_with_directory(own_directory)
        is_readable = cluster.require_success("GET", DOCUMENT_PATH)["acl"]["allow"] == ["everyone"]
        return "is_revocation_lost=False", f"is_revocation_lost={is_acknowledged and is_readable}"


if __name__ == "__main__":
    run_case(run_scenario)
