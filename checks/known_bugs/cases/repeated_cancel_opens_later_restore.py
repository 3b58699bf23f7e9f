"""The cancellation that `recover` repeats must not open an empty partition of memberships beside the documents of a later restore.

A backup is uploaded, canceled, uploaded again and activated. The survivor of the memberships' copyset stops before the cancellation.
With --control, it stops before the activation.
"""
import time

from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster
from split_restore_support import count_readable_documents, export_lines, list_copysets, recover_from_survivor


def upload_backup(target: Cluster, restore_id: str, lines: list[bytes], position: str) -> None:
    path = f"/v1/restores/{restore_id}"

    def change_restore(method: str, suffix: str, body: object, expected_state: str) -> None:
        target.require_success(method, path + suffix, body)
        assert poll_until(lambda: target.send_request("GET", path)[1].get("state") == expected_state, 20)

    change_restore("PUT", "", {}, "empty")
    change_restore("POST", "/upload", {"number": 1, "format": 2, "fingerprint": "full", "stream_count": 1}, "receiving")
    target.require_success("POST", f"{path}/lines?upload=1&format=2&stream=0&offset=0", b"".join(lines))
    change_restore("POST", "/commit", {"number": 1, "line_count": len(lines), "position": position}, "standby")
    time.sleep(1)


def run_scenario(is_control: bool) -> tuple[object, object]:
    lines, position = export_lines()
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1", "--split-org", "acme=4") as target:
        survivor, *lost_nodes = list_copysets(target)[0]
        upload_backup(target, "restore-1", lines, position)
        if not is_control:
            survivor.stop_process()
        assert target.run_command("restore", "cancel")[0] == 0
        upload_backup(target, "restore-2", lines, position)
        survivor.stop_process()
        assert target.run_command("restore", "activate")[0] == 0
        time.sleep(2)  # The cluster map with the activation reaches every running node.
        assert count_readable_documents(target, "eve") == 0
        recover_from_survivor(target, survivor, lost_nodes)
        time.sleep(3)
        log_event("search of eve:", target.summarize_search(user="eve"))
        return 0, count_readable_documents(target, "eve")


if __name__ == "__main__":
    run_case(run_scenario)
