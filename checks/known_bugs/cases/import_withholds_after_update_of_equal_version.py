"""An import of valid records must succeed after a brief overload, even if an attribute update and a put share a version.

Both have the same attributes, so they do not conflict. A low disk refuses edits for the first 5 s of the import.
--control gives the put the next version. --no-overload omits the low disk.
"""
import json
import os
import sys
import threading
from pathlib import Path
from typing import Any

from local_cluster import poll_until, run_case
from small_disk_support import enter_mount_namespace, start_cluster_on_tmpfs


def run_scenario(is_control: bool) -> tuple[tuple[int, list[str]], tuple[int, list[str]]]:
    with start_cluster_on_tmpfs() as cluster:
        cluster.put_document("t-17", 7, "A ticket", allow=["group:agents"])
        lines: list[dict[str, Any]] = [
            {"op": "set_attributes", "id": "t-17", "version": 8, "attributes": {"status": "solved"}},
            {"op": "put", "id": "t-17", "version": 9 if is_control else 8, "body": "A solved ticket", "attributes": {"status": "solved"}},
            {"op": "add_member", "group": "agents", "principal": "user:ann", "version": 1}]
        Path(cluster.directory, "changes.ndjson").write_text("".join(json.dumps(line) + "\n" for line in lines))
        if "--no-overload" not in sys.argv:
            filler_path, statistics = Path(cluster.directory, "filler"), os.statvfs(cluster.directory)
            with filler_path.open("wb") as filler_file:
                os.posix_fallocate(filler_file.fileno(), 0, statistics.f_bavail * statistics.f_frsize - (420 << 20))
            probe = json.dumps({"op": "put", "org": "probe", "id": "1", "version": 1}).encode()
            assert poll_until(lambda: "overloaded" in str(cluster.send_request("POST", "/v1/bulk", probe)), 20)
            threading.Timer(5, filler_path.unlink).start()
        exit_code, output = cluster.run_command("import", "changes.ndjson", "--org", "acme", timeout=90)
        print(output)
        return (0, ["t-17"]), (exit_code, [document_id for document_id, _ in cluster.summarize_search("ticket", "ann")[3]])


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(run_scenario)
