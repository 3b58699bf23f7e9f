"""An activated restore must not serve a part of its backup, also after `recover`.

The backup has a document that denies a group, and then ann's membership of that group. The survivor stops between both lines.
With --control, it stops after the activation.
"""
import json
import pathlib
import time
from typing import Any

from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster

RESTORE_PATH = "/v1/restores/restore-1"


def change_restore(cluster: Cluster, method: str, suffix: str, body: Any, expected_state: str) -> None:
    cluster.require_success(method, RESTORE_PATH + suffix, body)
    assert poll_until(lambda: cluster.send_request("GET", RESTORE_PATH)[1].get("state") == expected_state, 20)


def run_scenario(is_control: bool, repeats_activation: bool = False) -> tuple[object, object]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as source, start_cluster("--routers", "1", "--partitions", "1") as target:
        survivor, lost_nodes = target.nodes[0], target.nodes[1:]
        membership_path = "/v1/orgs/acme/groups/contractors/members/user:ann"
        source.require_success("PUT", f"{membership_path}?version=1")
        source.require_success("PUT", "/v1/orgs/acme/documents/salaries",
                               {"version": 1, "body": "ticket", "acl": {"version": 1, "allow": ["everyone"], "deny": ["group:contractors"]}})
        source.require_success("PUT", f"{membership_path}?version=2")
        assert source.run_command("export", "full.ndjson")[0] == 0
        _, *lines, trailer = pathlib.Path(source.directory, "full.ndjson").read_bytes().splitlines(keepends=True)
        assert [json.loads(line)["op"] for line in lines] == ["put", "add_member"]
        change_restore(target, "PUT", "", {}, "empty")
        change_restore(target, "POST", "/upload", {"number": 1, "format": 2, "fingerprint": "full", "stream_count": 1}, "receiving")
        for offset, line in enumerate(lines):
            if offset == 1 and not is_control:
                time.sleep(1)
                survivor.stop_process()
            target.require_success("POST", f"{RESTORE_PATH}/lines?upload=1&format=2&stream=0&offset={offset}", line)
        change_restore(target, "POST", "/commit", {"number": 1, "line_count": 2, "position": json.loads(trailer)["position"]}, "standby")
        assert target.run_command("restore", "activate")[0] == 0
        assert target.send_request("GET", "/v1/orgs/acme/documents/salaries?user=ann")[0] == 404
        time.sleep(1)
        for node in target.nodes:
            node.stop_process()
        survivor.start_process()
        time.sleep(2)
        assert target.recover_without(*lost_nodes)[0] == 0
        time.sleep(1)
        log_event(target.run_command("restore", "status")[1])
        if repeats_activation:
            log_event("restore activate:", *target.run_command("restore", "activate"))
        log_event("search of ann:", target.summarize_search())
        status, _ = target.send_request("GET", "/v1/orgs/acme/documents/salaries?user=ann")
        assert status in (200, 404, 503)
        return "ann reads the document: False", f"ann reads the document: {status == 200}"


if __name__ == "__main__":
    run_case(run_scenario)
