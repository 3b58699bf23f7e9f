"""After the activation of a scope that `recover` has closed, a schedule must not prune the last backup of that organization before a new one has it.

One node misses the restore of a split organization, and is then the only survivor of one of its partitions. The next full backup omits that organization.
The operator activates it, and the nodes restart in turn before the next backup is due. With --control, `backup create` follows the activation.
"""
import signal
import tempfile
import time

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster
from split_restore_support import list_copysets, recover_from_survivor

DOCUMENT_IDS = [f"t-{number}" for number in range(20)]


def list_backup_numbers(cluster: Cluster, url: str) -> list[int]:
    return [backup["number"] for backup in cluster.require_success("GET", f"/v1/backups?url={url}")["backups"]]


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
        cluster.require_success("POST", "/v1/tokens", {"role": "search"})  # The router then has the cluster map, which the lost nodes may not have spread.
        time.sleep(1)
        recover_from_survivor(cluster, survivor, lost_nodes)
        assert "recovered-" in cluster.run_command("restore", "status")[1]
        log_event("backup create:", *cluster.run_command("backup", "create", url, "--full"))
        assert cluster.run_command("backup", "schedule", url, "--every", "1h", "--keep", "1s")[0] == 0
        time.sleep(2)
        assert cluster.run_command("restore", "activate", "--org", "copy")[0] == 0
        if is_control:
            assert cluster.run_command("backup", "create", url)[0] == 0
        for node in cluster.nodes:
            if node not in lost_nodes:
                node.stop_process(signal.SIGTERM)
                node.start_process()
                assert cluster.wait_until_healthy()
        poll_until(lambda: 1 not in list_backup_numbers(cluster, url), 5)
        log_event(cluster.run_command("backup", "list", url)[1], cluster.run_command("backup", "schedule")[1])
        number = 1 if 1 in list_backup_numbers(cluster, url) else max(list_backup_numbers(cluster, url))
        with start_cluster(*SINGLE_NODE_FLAGS) as target:
            log_event("restore:", *target.run_command("restore", url, "--backup", str(number), "--activate"))
            return True, any(target.send_request("GET", f"/v1/orgs/copy/documents/{document_id}")[0] == 200 for document_id in DOCUMENT_IDS)


if __name__ == "__main__":
    run_case(run_scenario)
