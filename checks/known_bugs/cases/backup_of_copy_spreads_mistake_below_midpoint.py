"""A copy's backup must not undo a repair by 6ac343d (GENSWITCH_PREVIOUS_BINARY), which names only the versions above its midpoint.

Two mistakes are made under 0.1.0 (GENSWITCH_OLD_BINARY). The copy imports the lower one, and then the repair.
With --control, both mistakes are above the midpoint.
"""
import os
import signal
import sys
import traceback

from local_cluster import Cluster, log_event, start_cluster

STUCK_VERSION = 1000
READ_PATH = "/v1/orgs/acme/documents/t-1?user=ann"
FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def upgrade_cluster(cluster: Cluster, binary: str) -> None:
    processes = cluster.routers + cluster.nodes
    for process in processes:
        process.stop_process(signal.SIGTERM)
    os.remove(f"{cluster.directory}/genswitch")
    os.symlink(os.path.abspath(binary), f"{cluster.directory}/genswitch")
    for process in processes:
        process.start_process()
    assert cluster.wait_until_healthy()


def transfer_backup(source: Cluster, target: Cluster, file_name: str) -> None:
    path = f"{source.directory}/{file_name}"
    assert source.run_command("export", "--org", "acme", path)[0] == 0
    exit_code, output = target.run_command("import", path)
    log_event(f"import of {file_name}: exit_code={exit_code}", output)
    assert exit_code in (0, 5), exit_code


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS, binary=os.environ["GENSWITCH_OLD_BINARY"]) as live, start_cluster(*FLAGS) as copy:
        acl = {"op": "set_acl", "org": "acme", "id": "t-1", "allow": ["everyone"]}
        live.put_document("t-1", 7, "ticket")
        live.write_bulk([acl | {"version": STUCK_VERSION - 1 if is_control else 100}])
        transfer_backup(live, copy, "mistake.ndjson")
        live.write_bulk([acl | {"version": STUCK_VERSION}])
        upgrade_cluster(live, os.environ["GENSWITCH_PREVIOUS_BINARY"])
        live.require_success("POST", "/v1/orgs/acme/repair", {"stuck_version": STUCK_VERSION, "write": acl | {"version": 8, "allow": ["user:bob"]}})
        transfer_backup(live, copy, "repair.ndjson")
        upgrade_cluster(live, os.environ["GENSWITCH_BINARY"])
        live.require_success("GET", "/v1/orgs/acme/documents/t-1?user=bob")
        assert live.send_request("GET", READ_PATH)[0] == 404
        transfer_backup(copy, live, "copy.ndjson")
        status = live.send_request("GET", READ_PATH)[0]
        assert status in (200, 404), status
        return "ann gets 404", f"ann gets {status}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)
