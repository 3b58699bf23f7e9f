"""A backup whose 40 documents deny a group of the user eve, and helpers that restore it line by line into a split organization."""
import json
import pathlib

from local_cluster import Cluster, Process, log_event, poll_until, start_cluster
from recover_opens_partial_restore import RESTORE_PATH, change_restore

DOCUMENT_COUNT = 40


def export_lines() -> tuple[list[bytes], str]:
    """Return the lines and the position of an export: the documents, and then the membership of eve."""
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as source:
        acl = {"version": 1, "allow": ["everyone"], "deny": ["group:contractors"]}
        source.write_bulk([{"op": "put", "org": "acme", "id": f"t-{number}", "version": 1, "body": "ticket", "acl": acl} for number in range(DOCUMENT_COUNT)])
        source.require_success("PUT", "/v1/orgs/acme/groups/contractors/members/user:eve?version=1")
        assert source.run_command("export", "full.ndjson")[0] == 0
        _, *lines, trailer = pathlib.Path(source.directory, "full.ndjson").read_bytes().splitlines(keepends=True)
        assert json.loads(lines[DOCUMENT_COUNT])["op"] == "add_member"
        return lines, json.loads(trailer)["position"]


def start_upload(target: Cluster, lines: list[bytes]) -> None:
    change_restore(target, "PUT", "", {}, "empty")
    change_restore(target, "POST", "/upload", {"number": 1, "format": 2, "fingerprint": "full", "stream_count": 1}, "receiving")
    target.require_success("POST", f"{RESTORE_PATH}/lines?upload=1&format=2&stream=0&offset=0", b"".join(lines))


def finish_upload(target: Cluster, lines: list[bytes], offset: int, position: str) -> None:
    target.require_success("POST", f"{RESTORE_PATH}/lines?upload=1&format=2&stream=0&offset={offset}", b"".join(lines[offset:]))
    change_restore(target, "POST", "/commit", {"number": 1, "line_count": len(lines), "position": position}, "standby")


def list_copysets(target: Cluster) -> list[list[Process]]:
    """Return the nodes of each partition, in key order."""
    partitions = sorted(target.require_success("GET", "/v1/cluster")["partitions"], key=lambda partition: partition["range"])
    return [[node for node in target.nodes if node.get_flag("--listen") in {replica["address"] for replica in partition["replicas"]}] for partition in partitions]


def recover_from_survivor(target: Cluster, survivor: Process, lost_nodes: list[Process]) -> None:
    """Start the stopped survivor after the loss of lost_nodes, and run `recover`."""
    for node in lost_nodes:
        node.stop_process()
    survivor.start_process()
    assert poll_until(lambda: target.recover_without(*lost_nodes)[0] == 0, 60), target.recover_without(*lost_nodes)
    log_event(target.run_command("restore", "status")[1])


def count_readable_documents(target: Cluster, user: str) -> int:
    statuses = [target.send_request("GET", f"/v1/orgs/acme/documents/t-{number}?user={user}")[0] for number in range(DOCUMENT_COUNT)]
    assert set(statuses) <= {200, 404, 410, 503}, statuses
    return statuses.count(200)
