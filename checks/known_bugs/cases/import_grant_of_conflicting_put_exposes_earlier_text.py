"""The grant of a conflicting put must not expose the other text that the same import writes at that version.

Line 1 writes a password at version 8. In a later batch, a put redacts it, reuses version 8, and allows everyone.
A low disk refuses edits for the first 5 s. --control leaves the disk empty.
"""
import json
import os
import shutil
import subprocess
import threading
from pathlib import Path
from typing import Any

from local_cluster import poll_until, run_case
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    with start_cluster_on_tmpfs() as cluster:
        cluster.put_document("t-17", 7, "A ticket", allow=["group:agents"])
        lines: list[dict[str, Any]] = [{"op": "put", "id": "t-17", "version": 8, "body": "The password is hunter2."}]
        lines += [{"op": "delete", "id": f"d-{index}", "version": 1} for index in range(2000)]
        lines.append({"op": "put", "id": "t-17", "version": 8, "body": "The password is redacted.", "acl": {"version": 8, "allow": ["everyone"]}})
        Path(cluster.directory, "changes.ndjson").write_text("".join(json.dumps(line) + "\n" for line in lines))
        if not is_control:
            filler_path = f"{cluster.directory}/filler"  # The node's reserve is 256 MiB.
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(cluster.directory).free - (200 << 20)), filler_path], check=True)
            assert poll_until(lambda: cluster.send_request("PUT", "/v1/orgs/acme/documents/probe", {"version": 1})[0] == 429, 30)
            threading.Timer(5, os.remove, [filler_path]).start()
        # With one request in flight, the retry of line 1 is always the first.
        exit_code, output = cluster.run_command("import", "changes.ndjson", "--org", "acme", "--concurrency", "1", timeout=90)
        assert exit_code == 5, output
        print(output.splitlines()[-1], "\nGET as eve:", cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve"))
        return [], [document_id for document_id, _ in cluster.summarize_search("hunter2", "eve")[3]]


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)
