"""Erased data must leave the files of a standby whose next backup lacks a chunk. The standby must continue once the chunk is back.

The standby is down while the primary writes, erases and takes two backups. With --control, no chunk is missing.
With --unreadable, reading the chunk fails instead, which takes over a minute.
"""
import glob
import os
import secrets
import signal
import sys
import tempfile

from bulk_line_support import SINGLE_NODE_FLAGS
from last_copy_keeps_erased_data import ERASURE_TIMEOUT_SECONDS, list_files_with_marker
from local_cluster import log_event, poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*SINGLE_NODE_FLAGS) as primary, start_cluster(*SINGLE_NODE_FLAGS) as standby:
        url, marker, node = f"file://{directory}/search", secrets.token_hex(12), standby.nodes[0]
        primary.put_document(marker, 1, marker, org="shop")
        primary.write_bulk([{"op": "put", "org": "acme", "id": f"t-{number}", "version": 1, "body": secrets.token_hex(200)} for number in range(100)])
        assert primary.run_command("backup", "create", url)[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        node.stop_process(signal.SIGTERM)
        assert list_files_with_marker(node, marker)
        primary.put_document("t-1", 2, "ticket")
        assert primary.run_command("backup", "create", url)[0] == 0
        primary.require_success("DELETE", "/v1/orgs/shop")
        assert primary.run_command("backup", "create", url)[0] == 0
        (chunk_path,) = glob.glob(f"{directory}/search/chunks/backups/*2/*")
        if not is_control:
            os.rename(chunk_path, f"{directory}/chunk")
            if "--unreadable" in sys.argv:
                os.mkdir(chunk_path)
        node.start_process()
        assert standby.wait_until_healthy()
        poll_until(lambda: not list_files_with_marker(node, marker), ERASURE_TIMEOUT_SECONDS + 70 * os.path.isdir(chunk_path))
        remaining_files, (_, status) = list_files_with_marker(node, marker), standby.run_command("restore", "status")
        log_event(status)
        if not is_control:
            assert os.path.basename(chunk_path) in status, "the standby does not report the missing chunk"
            if os.path.isdir(chunk_path):
                os.rmdir(chunk_path)
            os.rename(f"{directory}/chunk", chunk_path)
        exit_code, output = standby.run_command("restore", "activate")
        log_event("restore activate:", exit_code, output)
        actual = {
            "files": remaining_files, "exit_code": exit_code, "version": standby.send_request("GET", "/v1/orgs/acme/documents/t-1")[1].get("version"),
            "erased_status": standby.send_request("GET", f"/v1/orgs/shop/documents/{marker}")[0],
        }
        return {"files": [], "exit_code": 0, "version": 2, "erased_status": 404}, actual


if __name__ == "__main__":
    run_case(run_scenario)
