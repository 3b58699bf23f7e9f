"""A revocation with descendants=true must hold when a router that was paused during a restore of all disks spreads its map.

The leaked token created another one after the disks were saved. With --control, it does so before.
"""
import shutil
import signal
import sys
import traceback

from local_cluster import log_event, poll_until, start_cluster


def restart_processes(cluster, routers, change_node):
    for process in routers + cluster.nodes:
        process.stop_process(signal.SIGTERM)
    for node in cluster.nodes:
        change_node(node)
        node.remove_mark()
    for process in cluster.nodes + routers:
        process.start_process()
    cluster.put_document("t-1", 1, "secret ticket", allow=["user:ann"])


def run_scenario(is_control):
    with start_cluster("--routers", "2", "--partitions", "1") as cluster:
        def create_token(name, **options):
            return cluster.require_success("POST", "/v1/tokens", {"name": name, "role": "admin"}, router_index=1, **options)

        def read_document(token):
            return cluster.send_request("GET", "/v1/orgs/acme/documents/t-1", token=token["token"])[0]

        leaked = create_token("leaked")
        child = create_token("child", token=leaked["token"]) if is_control else None
        restart_processes(cluster, cluster.routers, lambda node: shutil.copytree(node.get_flag("--data-dir"), node.get_flag("--data-dir") + ".old"))
        child = child or create_token("child", token=leaked["token"])
        for index in range(30):
            create_token(f"lost{index}")
        cluster.routers[1].send_signal(signal.SIGSTOP)
        restart_processes(cluster, cluster.routers[:1], lambda node: node.restore_disk())
        cluster.require_success("DELETE", f"/v1/tokens/{leaked['id']}?descendants=true")
        assert read_document(leaked) == 401 and read_document(child) != 200
        cluster.routers[1].send_signal(signal.SIGCONT)
        poll_until(lambda: read_document(child) == 200, 8)
        log_event(f"before recover: leaked={read_document(leaked)} child={read_document(child)}")
        exit_code, _ = cluster.run_command("recover", "--join", cluster.nodes[0].get_flag("--join"), "--credentials", "credentials", "--accept-data-loss")
        assert exit_code == 0 and cluster.wait_until_healthy()
        poll_until(lambda: read_document(child) == 200, 4)
        return "leaked=401 child=401", f"leaked={read_document(leaked)} child={read_document(child)}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)
