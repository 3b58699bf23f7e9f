"""A restore must have a document whose repair by 6ac343d (GENSWITCH_PREVIOUS_BINARY) reused the version of a delete under 0.1.0.

--control repairs with the next version.
"""
import os
import signal

from local_cluster import Cluster, log_event, run_case, start_cluster

DELETE_VERSION, STUCK_VERSION = 8, 12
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
    with start_cluster(*FLAGS, binary=os.environ["GENSWITCH_OLD_BINARY"]) as source, start_cluster(*FLAGS) as target:
        put = {"op": "put", "org": "acme", "id": "t-1", "body": "ticket"}
        source.put_document("t-1", DELETE_VERSION - 1, "ticket")
        source.require_success("DELETE", f"{DOCUMENT_PATH}?version={DELETE_VERSION}")
        assert source.run_command("export", "old.ndjson")[0] == 0
        source.write_bulk([put | {"version": STUCK_VERSION}])
        upgrade_cluster(source, os.environ["GENSWITCH_PREVIOUS_BINARY"])
        repaired_version = DELETE_VERSION + 1 if is_control else DELETE_VERSION
        source.require_success("POST", "/v1/orgs/acme/repair", {"stuck_version": STUCK_VERSION, "write": put | {"version": repaired_version}})
        assert source.require_success("GET", DOCUMENT_PATH)["version"] == repaired_version
        assert source.run_command("export", "new.ndjson")[0] == 0
        exit_codes = [target.run_command("import", f"{source.directory}/{name}")[0] for name in ("old.ndjson", "new.ndjson")]
        log_event(f"imports: exit_codes={exit_codes}")
        status = target.send_request("GET", DOCUMENT_PATH)[0]
        assert set(exit_codes) <= {0, 5} and status in (200, 404), (exit_codes, status)
        return "status=200", f"status={status}"


if __name__ == "__main__":
    run_case(run_scenario)
