"""A schedule must not prune the last backup of a closed organization while that backup's manifest is missing.

`recover` closes an organization, and the next full backup omits it. The manifest of backup 1 is missing during one pruning, and is then put back.
With --control, the manifest stays.
"""
import pathlib
import tempfile
import time

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import log_event, poll_until, run_case, start_cluster
from split_restore_support import list_copysets, recover_from_survivor

DOCUMENT_IDS = [f"t-{number}" for number in range(20)]


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "6", "--routers", "1", "--partitions", "2", "--split-org", "copy=2") as cluster:
        source_url, url = f"file://{directory}/source", f"file://{directory}/search"
        for document_id in DOCUMENT_IDS:
            cluster.put_document(document_id, 1, "ticket")
        assert cluster.run_command("backup", "create", source_url)[0] == 0
        assert poll_until(lambda: not set.intersection(*map(set, list_copysets(cluster))), 90) and cluster.wait_until_healthy()
        survivor, *lost_nodes = list_copysets(cluster)[-1]
        survivor.stop_process()
        assert cluster.run_command("restore", source_url, "--org", "acme", "--as", "copy", "--activate")[0] == 0
        assert cluster.run_command("backup", "create", url)[0] == 0
        [manifest] = pathlib.Path(directory, "search/backups").glob("*-1")
        content = manifest.read_bytes()
        cluster.require_success("POST", "/v1/tokens", {"role": "search"})  # The router then has the cluster map, which the lost nodes may not have spread.
        time.sleep(1)
        recover_from_survivor(cluster, survivor, lost_nodes)
        assert "recovered-" in cluster.run_command("restore", "status")[1]
        log_event("backup create:", *cluster.run_command("backup", "create", url, "--full"))
        if not is_control:
            manifest.unlink()
        assert cluster.run_command("backup", "schedule", url, "--every", "2s", "--keep", "2s")[0] == 0
        time.sleep(7)
        assert cluster.run_command("backup", "schedule", url, "--stop")[0] == 0
        manifest.write_bytes(content)
        log_event(cluster.run_command("backup", "list", url)[1])
        with start_cluster(*SINGLE_NODE_FLAGS) as target:
            log_event("restore:", *target.run_command("restore", url, "--backup", "1", "--activate"))
            return len(DOCUMENT_IDS), sum(target.send_request("GET", f"/v1/orgs/copy/documents/{document_id}")[0] == 200 for document_id in DOCUMENT_IDS)


if __name__ == "__main__":
    run_case(run_scenario)
