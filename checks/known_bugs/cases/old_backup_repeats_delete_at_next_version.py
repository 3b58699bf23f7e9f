"""On a standby that imported a repair under 0.1.0 (GENSWITCH_OLD_BINARY), an older increment must not repeat the mistaken delete.

The delete's version is one above the repaired document's. With --control it is two above.
"""
import os
import signal

from local_cluster import Cluster, log_event, run_case, start_cluster

CORRECT_VERSION = 8
DOCUMENT_PATH = "/v1/orgs/acme/documents/t-1"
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


def run_scenario(is_control: bool) -> tuple[str, str]:
    stuck_version = CORRECT_VERSION + (2 if is_control else 1)
    old_binary = os.environ["GENSWITCH_OLD_BINARY"]
    with start_cluster(*FLAGS, binary=old_binary) as primary, start_cluster(*FLAGS, binary=old_binary) as standby:
        old_path, new_path = f"{primary.directory}/old.ndjson", f"{primary.directory}/new.ndjson"
        primary.put_document("t-1", CORRECT_VERSION - 1, "ticket")
        position = primary.require_success("GET", "/v1/changes")["next"]
        primary.require_success("DELETE", f"{DOCUMENT_PATH}?version={stuck_version}")
        assert primary.run_command("export", old_path, "--after", position)[0] == 0
        primary.require_success("POST", "/v1/orgs/acme/repair", {
            "stuck_version": stuck_version, "write": {"op": "put", "org": "acme", "id": "t-1", "version": CORRECT_VERSION, "body": "ticket"}})
        assert primary.run_command("export", new_path)[0] == 0 and standby.run_command("import", new_path)[0] == 0
        upgrade_cluster(standby, os.environ["GENSWITCH_BINARY"])
        assert standby.require_success("GET", DOCUMENT_PATH)["version"] == CORRECT_VERSION
        exit_code, output = standby.run_command("import", old_path)
        log_event(f"import: exit_code={exit_code}", output)
        status = standby.send_request("GET", DOCUMENT_PATH)[0]
        assert exit_code in (0, 5) and status in (200, 404), (exit_code, status)
        return "status=200", f"status={status}"


if __name__ == "__main__":
    run_case(run_scenario)
