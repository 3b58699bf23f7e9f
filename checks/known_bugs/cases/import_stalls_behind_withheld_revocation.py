"""While edits are refused, an import must send its later revocations, also behind an invalid record, a refused put and a withheld ACL.

A low disk refuses edits throughout. The last record, in a later batch, removes bob from the agents.
--control makes the first record valid.
"""
import json
import os
import subprocess
from pathlib import Path
from typing import Any

from local_cluster import log_event, poll_until, run_case
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs

# More than one batch of the import.
OTHER_RECORD_COUNT = 2100
TIMEOUT_SECONDS = 6


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster_on_tmpfs() as cluster:
        cluster.put_document("t-17", 1, "A ticket", allow=["user:ann"])
        cluster.put_document("t-18", 1, "A ticket", allow=["group:agents"])
        cluster.write_bulk([{"op": "add_member", "org": "acme", "group": "agents", "principal": "user:bob", "version": 1}])
        lines: list[dict[str, Any]] = [
            {"op": "set_attributes", "id": "t-17", "version": 2, "attributes": {"owner": "ann" if is_control else {"nested": "is invalid"}}},
            {"op": "put", "id": "t-17", "version": 3, "body": "An edited ticket", "acl": {"version": 2, "allow": ["user:ann", "user:eve"]}},
            {"op": "set_acl", "id": "t-17", "version": 3, "allow": ["user:ann"]},
            *({"op": "delete", "id": f"other-{index}", "version": 1} for index in range(OTHER_RECORD_COUNT)),
            {"op": "remove_member", "group": "agents", "principal": "user:bob", "version": 2}]
        Path(cluster.directory, "changes.ndjson").write_text("".join(json.dumps(line) + "\n" for line in lines))
        statistics = os.statvfs(cluster.directory)
        with Path(cluster.directory, "filler").open("wb") as filler_file:
            os.posix_fallocate(filler_file.fileno(), 0, statistics.f_bavail * statistics.f_frsize - (420 << 20))
        probe = json.dumps({"op": "put", "org": "probe", "id": "1", "version": 1}).encode()
        assert poll_until(lambda: "overloaded" in str(cluster.send_request("POST", "/v1/bulk", probe)), 20)

        def list_readable_ids() -> list[str]:
            return [document_id for document_id, _ in cluster.summarize_search("ticket", "bob")[3]]

        importer = subprocess.Popen([f"{cluster.directory}/genswitch", "import", "changes.ndjson", "--org", "acme"], cwd=cluster.directory,
                                    env=os.environ | {"GENSWITCH_DATA_DIR": cluster.directory}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            log_event("import started")
            poll_until(lambda: importer.poll() is not None or not list_readable_ids(), TIMEOUT_SECONDS)
            log_event("exit code:", importer.poll())
            return [], list_readable_ids()
        finally:
            importer.kill()
            print(importer.communicate()[0][-600:])


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)
