"""K1: a repair must not revive a document whose delete was acknowledged as `superseded` while its register was stuck.

Cases: on a restored cluster, after four clusters of versions, and after an upgrade from 0.1.0. --control omits all three triggers.
"""
import os
import re
import signal
import sys
import traceback

from local_cluster import start_cluster

STUCK_VERSION = 1767225600000000000


def write_history(cluster, document_id, mistaken_versions):
    cluster.put_document(document_id, 7, "ticket")
    for version in mistaken_versions:
        cluster.require_success("PUT", f"/v1/orgs/acme/documents/{document_id}", {"version": version, "body": "ticket"})
    cluster.require_success("DELETE", f"/v1/orgs/acme/documents/{document_id}?version=9")


def is_revived_by_repair(cluster, document_id):
    """A refusal must change nothing. The repair is then repeated with the min_stuck_version that it names, and must succeed."""
    request = {"stuck_version": STUCK_VERSION, "write": {"op": "put", "org": "acme", "id": document_id, "version": 8, "body": "ticket"}}
    path = f"/v1/orgs/acme/documents/{document_id}?user=ann"
    status, response = cluster.send_request("POST", "/v1/orgs/acme/repair", request)
    if status != 200:
        assert status == 409 and cluster.require_success("GET", path)["version"] == STUCK_VERSION
        min_stuck_version = int(re.search(r"with min_stuck_version (\d+)", response["detail"])[1])
        cluster.require_success("POST", "/v1/orgs/acme/repair", request | {"min_stuck_version": min_stuck_version})
    return cluster.send_request("GET", path)[0] == 200


def run_scenario(is_control):
    with start_cluster(binary=None if is_control else os.environ["GENSWITCH_OLD_BINARY"]) as source, start_cluster() as target:
        write_history(source, "upgraded", [STUCK_VERSION])
        processes = source.nodes + source.routers
        for process in processes:
            process.send_signal(signal.SIGTERM)
        assert all(process.has_exited(30) for process in processes)
        os.remove(f"{source.directory}/genswitch")
        os.symlink(os.path.abspath(os.environ["GENSWITCH_BINARY"]), f"{source.directory}/genswitch")
        for process in processes:
            process.start_process()
        assert source.wait_until_healthy()
        # The same timestamp in seconds, milliseconds, microseconds and nanoseconds.
        write_history(source, "many_versions", [STUCK_VERSION // 1000**power for power in ([0] if is_control else [3, 2, 1, 0])])
        write_history(source, "restored", [STUCK_VERSION])
        backup_path = f"{source.directory}/backup.ndjson"
        assert source.run_command("export", backup_path)[0] == 0 and target.run_command("import", backup_path)[0] == 0
        cases = {"upgraded": source, "many_versions": source, "restored": source if is_control else target}
        return "revived: []", f"revived: {[document_id for document_id, cluster in cases.items() if is_revived_by_repair(cluster, document_id)]}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)
