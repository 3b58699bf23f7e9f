"""`restore activate --accept-data-loss` must refuse a part of a backup, also if a second `recover` has added it to an undecided restore.

The first recovery takes the memberships of the split organization acme back to before the restore, so the activation needs the flag. The second one takes
the other copyset back to the middle of the upload, where organizations that are not split have their documents without the memberships of eve.
With --control, the first survivor misses only the activation.
"""
import json
import pathlib
import time

from local_cluster import log_event, run_case, start_cluster
from split_restore_support import finish_upload, list_copysets, recover_from_survivor, start_upload

UNSPLIT_ORGS = [f"shop-{number}" for number in range(20)]


def export_lines() -> tuple[list[bytes], int, str]:
    """Return the lines of an export, the number of documents that precede its memberships, and its position."""
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as source:
        acl = {"version": 1, "allow": ["everyone"], "deny": ["group:contractors"]}
        documents = [("acme", f"t-{number}") for number in range(40)] + [(org, "salaries") for org in UNSPLIT_ORGS]
        source.write_bulk([{"op": "put", "org": org, "id": name, "version": 1, "body": "ticket", "acl": acl} for org, name in documents])
        for org in "acme", *UNSPLIT_ORGS:
            source.require_success("PUT", f"/v1/orgs/{org}/groups/contractors/members/user:eve?version=1")
        assert source.run_command("export", "full.ndjson")[0] == 0
        _, *lines, trailer = pathlib.Path(source.directory, "full.ndjson").read_bytes().splitlines(keepends=True)
        assert all(json.loads(line)["op"] == "put" for line in lines[:len(documents)])
        return lines, len(documents), json.loads(trailer)["position"]


def run_scenario(is_control: bool) -> tuple[object, object]:
    lines, document_count, position = export_lines()
    with start_cluster("--nodes", "6", "--routers", "1", "--partitions", "12", "--split-org", "acme=4") as target:
        assert target.wait_until_healthy()
        ranges = sorted(partition["range"] for partition in target.require_success("GET", "/v1/cluster")["partitions"])
        # The memberships are in the partition before the first one that has only keys of acme.
        home_nodes = list_copysets(target)[next(index for index, keys in enumerate(ranges) if keys[:16] == keys[33:49]) - 1]
        other_nodes = [node for node in target.nodes if node not in home_nodes]
        assert other_nodes in list_copysets(target)
        if not is_control:
            home_nodes[0].stop_process()
        start_upload(target, lines[:document_count])
        time.sleep(1)
        other_nodes[0].save_disk()
        time.sleep(3)
        finish_upload(target, lines, document_count, position)
        time.sleep(1)
        home_nodes[0].stop_process()
        assert target.run_command("restore", "activate")[0] == 0
        time.sleep(2)  # The cluster map with the activation reaches every running node.
        recover_from_survivor(target, home_nodes[0], home_nodes[1:])
        assert ("--accept-data-loss" in target.run_command("restore", "status")[1]) != is_control
        for node in other_nodes:
            node.stop_process()
        other_nodes[0].restore_disk()
        recover_from_survivor(target, other_nodes[0], other_nodes[1:])
        log_event(*target.run_command("restore", "activate", "--accept-data-loss"))
        return [], [org for org in UNSPLIT_ORGS if target.send_request("GET", f"/v1/orgs/{org}/documents/salaries?user=eve")[0] == 200]


if __name__ == "__main__":
    run_case(run_scenario)
