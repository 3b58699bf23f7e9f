"""All disks are restored across a reboot, and every router has restarted. A token that was revoked after the copy works again.

No process holds a trace of the revocation. --control keeps the router, and with it the later cluster map.
"""
from local_cluster import poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("ticket", 1, "ticket")
        token = cluster.require_success("POST", "/v1/tokens", {"role": "search"})
        for node in cluster.nodes:
            node.save_disk()
            assert cluster.wait_until_healthy()
        cluster.require_success("DELETE", f"/v1/tokens/{token['id']}")
        assert cluster.summarize_search(token=token["token"])[0] == 401
        restarted_routers = [] if is_control else cluster.routers
        for process in cluster.nodes + restarted_routers:
            process.stop_process()
        for node in cluster.nodes:
            node.remove_mark()
            node.restore_disk()
        for process in cluster.nodes + restarted_routers:
            process.start_process()
        return False, poll_until(lambda: cluster.summarize_search(token=token["token"])[0] == 200, 10)


if __name__ == "__main__":
    run_case(run_scenario)
