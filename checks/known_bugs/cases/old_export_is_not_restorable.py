"""A backup that the export command of an earlier release takes from this release's cluster must restore.

That command copies the lines of the change feed, so this case uploads them as format 1. With --control, no document awaits a text.
"""
import json

from local_cluster import log_event, poll_until, run_case, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")
RESTORE_PATH = "/v1/restores/r1"


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster(*FLAGS) as source, start_cluster(*FLAGS) as target:
        source.put_document("t-1", 1, "ticket")
        source.write_bulk([{"op": "await_text", "org": "acme", "id": "t-1", "version": 1 if is_control else 2}])
        lines = "".join(json.dumps(change) + "\n" for change in source.require_success("GET", "/v1/changes?after=")["changes"])
        target.send_request("PUT", RESTORE_PATH, {})
        assert poll_until(lambda: target.require_success("GET", RESTORE_PATH)["state"] == "empty", 60)
        target.send_request("POST", f"{RESTORE_PATH}/upload", {"number": 1, "format": 1, "fingerprint": "feed", "stream_count": 1})
        assert poll_until(lambda: target.require_success("GET", RESTORE_PATH)["state"] == "receiving", 60)
        status, response = target.send_request("POST", f"{RESTORE_PATH}/lines?upload=1&format=1&stream=0&offset=0", lines.encode())
        log_event(status, response)
        assert status in (204, 400)
        return 204, status


if __name__ == "__main__":
    run_case(run_scenario)
