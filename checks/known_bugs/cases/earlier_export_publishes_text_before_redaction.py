"""The restore of an export of 0.1.0 must not combine a text from before its redaction with the ACL that published it afterwards.

The export runs under writes, and is repeated until a file has that pair. With --control, the writes stop first.
"""
import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import Cluster, log_event, run_case, start_cluster

FLAGS = ("--partitions", "4", "--routers", "1")
DOCUMENT_IDS = [f"t-{index}" for index in range(8)]
MAX_EXPORT_COUNT = 150


def publish_repeatedly(cluster: Cluster, org: str, document_id: str, is_done: threading.Event) -> None:
    path, version = f"/v1/orgs/{org}/documents/{document_id}", 1
    while not is_done.is_set():
        cluster.require_success("PUT", f"{path}/acl", {"version": version, "allow": []})
        cluster.require_success("PUT", path, {"version": version, "body": "secret"})
        cluster.require_success("PUT", path, {"version": version + 1, "body": "redacted"})
        cluster.require_success("PUT", f"{path}/acl", {"version": version + 1, "allow": ["everyone"]})
        for offset in range(2, 6):
            cluster.require_success("PUT", path, {"version": version + offset, "body": "redacted"})
        version += 6


def has_public_secret(path: Path) -> bool:
    bodies: dict[str, str] = {}
    allow_lists: dict[str, object] = {}
    for change in map(json.loads, path.read_text().splitlines()):
        if change.get("org") == "acme":
            allow_lists[change["id"]] = change.get("acl", change).get("allow", allow_lists.get(change["id"]))
            if change["op"] == "put":
                bodies[change["id"]] = change["body"]
    return any(body == "secret" and allow_lists[document_id] for document_id, body in bodies.items())


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    earlier_binary, is_done = os.environ["GENSWITCH_3B1351C_BINARY"], threading.Event()
    with start_cluster(*FLAGS, binary=earlier_binary) as source, start_cluster(*FLAGS) as target, ThreadPoolExecutor(len(DOCUMENT_IDS) + 1) as executor:
        source.write_bulk([{"op": "put", "org": "o1", "id": f"a-{index}", "version": 1, "body": "article " * 1500} for index in range(500)])
        path = Path(source.directory, "full.ndjson")
        writers = [executor.submit(publish_repeatedly, source, org, name, is_done) for org, name in [("o1", "t")] + [("acme", name) for name in DOCUMENT_IDS]]

        def export_cluster() -> None:
            subprocess.run([earlier_binary, "export", path, "--concurrency", "1", "--data-dir", source.directory], check=True, capture_output=True)

        try:
            for export_count in range(1, MAX_EXPORT_COUNT + 1):
                export_cluster()
                if has_public_secret(path):
                    break
        finally:
            is_done.set()
        for writer in writers:
            writer.result()
        log_event("export count:", export_count)
        assert has_public_secret(path), "no export has the pair"
        if is_control:
            export_cluster()
        assert target.run_command("restore", str(path), "--activate")[0] == 0
        return [], [name for name in DOCUMENT_IDS if target.send_request("GET", f"/v1/orgs/acme/documents/{name}?user=ann")[1].get("body") == "secret"]


if __name__ == "__main__":
    run_case(run_scenario)
