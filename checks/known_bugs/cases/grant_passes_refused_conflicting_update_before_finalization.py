"""A grant must not show the attributes that a refused attribute update was to replace, also if a refused put has the update's version.

The cluster is upgraded from 5489277e, and not finalized. A low disk refuses edits, and the client then retries the lines with 429 in their order.
--control omits the low disk. --finalize finalizes the upgrade first.
"""
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from bulk_line_support import SINGLE_NODE_FLAGS, build_acl, build_put, send_lines
from local_cluster import log_event, poll_until, run_case, start_cluster
from small_disk_support import enter_mount_namespace
from upgrade_support import upgrade_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS, binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        if "--finalize" in sys.argv:
            assert cluster.run_command("upgrade", "finalize")[0] == 0
        cluster.put_document("t-17", 1, "ticket", allow=["user:ann"])
        filler_path, statistics = Path(cluster.directory, "filler"), os.statvfs(cluster.directory)
        if not is_control:
            with filler_path.open("wb") as filler_file:
                os.posix_fallocate(filler_file.fileno(), 0, statistics.f_bavail * statistics.f_frsize - (420 << 20))
            assert poll_until(lambda: send_lines(cluster, "probe", [build_put(1, "")]) == [429], 20)
        lines: list[dict[str, Any]] = [build_put(2, "ticket", attributes={"note": "password"}),
                                       {"op": "set_attributes", "id": "t-17", "version": 2, "attributes": {"note": "redacted"}},
                                       {"op": "set_acl", "id": "t-17"} | build_acl(2, "user:ann", "user:eve")]
        statuses = send_lines(cluster, "acme", lines)
        log_event("first attempt:", statuses)
        filler_path.unlink(missing_ok=True)
        assert poll_until(lambda: send_lines(cluster, "probe", [build_put(1, "")]) == [200], 20)
        if refused_lines := [line for line, status in zip(lines, statuses) if status == 429]:
            log_event("retry:", send_lines(cluster, "acme", refused_lines))
        return None, cluster.send_request("GET", "/v1/orgs/acme/documents/t-17?user=eve")[1].get("attributes")


if __name__ == "__main__":
    enter_mount_namespace()
    with tempfile.TemporaryDirectory(prefix="disk-") as tempfile.tempdir:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", tempfile.tempdir], check=True)
        try:
            run_case(run_scenario)
        finally:
            subprocess.run(["umount", "--lazy", tempfile.tempdir], check=True)
