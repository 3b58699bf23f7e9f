"""A successful `backup create` must have every acknowledged write, also if `recover` has closed another partition of that organization.

One node misses the restore of a split organization, and is then the only survivor of one of its partitions. The others serve and take writes.
A refusal of the writes or of the backup passes too. --control runs `restore activate` after the recovery.
"""
import tempfile
import time

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import log_event, poll_until, run_case, start_cluster
from split_restore_support import list_copysets, recover_from_survivor

DOCUMENT_IDS = [f"t-{number}" for number in range(20)]


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "6", "--routers", "1", "--partitions", "2", "--split-org", "copy=2") as cluster:
        url = f"file://{directory}/search"
        for document_id in DOCUMENT_IDS:
            cluster.put_document(document_id, 1, "ticket")
        assert cluster.run_command("backup", "create", url)[0] == 0
        assert poll_until(lambda: not set.intersection(*map(set, list_copysets(cluster))), 90) and cluster.wait_until_healthy()
        survivor, *lost_nodes = list_copysets(cluster)[-1]
        survivor.stop_process()
        assert cluster.run_command("restore", url, "--org", "acme", "--as", "copy", "--activate")[0] == 0
        cluster.require_success("POST", "/v1/tokens", {"role": "search"})  # The router then has the cluster map, which the lost nodes may not have spread.
        time.sleep(1)
        recover_from_survivor(cluster, survivor, lost_nodes)
        assert "recovered-" in cluster.run_command("restore", "status")[1]
        if is_control:
            assert cluster.run_command("restore", "activate", "--org", "copy")[0] == 0

        edit = {"version": 2, "body": "edited", "acl": {"version": 2, "allow": ["everyone"]}}
        acknowledged_ids = [document_id for document_id in DOCUMENT_IDS if cluster.send_request("PUT", f"/v1/orgs/copy/documents/{document_id}", edit)[0] == 200]
        exit_code, output = cluster.run_command("backup", "create", url)
        log_event(f"acknowledged edits: {len(acknowledged_ids)}; backup create: {exit_code}\n{output}")
        if exit_code != 0:
            return [], []
        with start_cluster(*SINGLE_NODE_FLAGS) as target:
            assert target.run_command("restore", url, "--activate")[0] == 0
            return [], [document_id for document_id in acknowledged_ids if target.send_request("GET", f"/v1/orgs/copy/documents/{document_id}")[1].get("version") != 2]


if __name__ == "__main__":
    run_case(run_scenario)
