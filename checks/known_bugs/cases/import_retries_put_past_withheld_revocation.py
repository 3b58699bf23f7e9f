"""After an import with a refused record, a withheld revocation must close its ACL, also if an overload has delayed the put that it follows.

The input has an invalid attribute update, a put that allows eve, and in a later batch a set_acl that removes her.
A low disk refuses edits for the first 5 s. --control omits the low disk.
"""
import json
import os
import threading
from pathlib import Path
from typing import Any

from local_cluster import log_event, poll_until, run_case
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs

# More than one batch of the import.
OTHER_RECORD_COUNT = 2100


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster_on_tmpfs() as cluster:
        cluster.put_document("t-17", 1, "A ticket", allow=["user:ann"])
        lines: list[dict[str, Any]] = [
            {"op": "set_attributes", "id": "t-17", "version": 2, "attributes": {"owner": {"nested": "is invalid"}}},
            {"op": "put", "id": "t-17", "version": 3, "body": "A ticket with a password", "acl": {"version": 2, "allow": ["user:ann", "user:eve"]}},
            *({"op": "delete", "id": f"other-{index}", "version": 1} for index in range(OTHER_RECORD_COUNT)),
            {"op": "set_acl", "id": "t-17", "version": 3, "allow": ["user:ann"]}]
        Path(cluster.directory, "changes.ndjson").write_text("".join(json.dumps(line) + "\n" for line in lines))
        if not is_control:
            filler_path, statistics = Path(cluster.directory, "filler"), os.statvfs(cluster.directory)
            with filler_path.open("wb") as filler_file:
                os.posix_fallocate(filler_file.fileno(), 0, statistics.f_bavail * statistics.f_frsize - (420 << 20))
            probe = json.dumps({"op": "put", "org": "probe", "id": "1", "version": 1}).encode()
            assert poll_until(lambda: "overloaded" in str(cluster.send_request("POST", "/v1/bulk", probe)), 20)
            threading.Timer(5, filler_path.unlink).start()
        exit_code, output = cluster.run_command("import", "changes.ndjson", "--org", "acme", timeout=90)
        log_event(exit_code, output, cluster.require_success("GET", "/v1/orgs/acme/register?register=acl&id=t-17"))
        assert exit_code == 5
        return [], [document_id for document_id, _ in cluster.summarize_search("ticket", "eve")[3]]


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)
