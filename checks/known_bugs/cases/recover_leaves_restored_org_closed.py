"""After `recover` exits with 0, an organization whose restore is active must serve, and the cluster must take backups.

The survivor is down while that restore and one more end. With --control, only the first restore ends.
"""
import subprocess
import tempfile
import time

from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--routers", "1", "--partitions", "2") as cluster:
        url, survivor, lost_nodes = f"file://{directory}/repository", cluster.nodes[0], cluster.nodes[1:]
        cluster.put_document("t-1", 1, "ticket")
        assert cluster.run_command("backup", "create", url)[0] == 0
        assert cluster.run_command("restore", url, "--org", "acme", "--as", "first-copy")[0] == 0
        assert cluster.wait_until_healthy()
        time.sleep(1)
        survivor.stop_process()
        assert cluster.run_command("restore", "activate", "--org", "first-copy")[0] == 0
        if not is_control:
            assert cluster.run_command("restore", url, "--org", "acme", "--as", "second-copy", "--activate")[0] == 0
        time.sleep(1)
        for node in lost_nodes:
            node.stop_process()
        survivor.start_process()
        time.sleep(2)
        assert cluster.recover_without(*lost_nodes)[0] == 0
        assert cluster.summarize_search()[0] == 200
        log_event(cluster.run_command("restore", "status")[1])
        # A fix may reopen the restore instead of the organization.
        for org in "first-copy", "second-copy":
            log_event("restore activate:", cluster.run_command("restore", "activate", "--org", org)[0])
            if cluster.summarize_search(org=org)[0] != 200:
                log_event("restore cancel:", *cluster.run_command("restore", "cancel", "--org", org))
        try:
            backup_result: object = cluster.run_command("backup", "create", url, timeout=20)[0]
        except subprocess.TimeoutExpired:
            backup_result = "timeout"
        statuses = {"search": cluster.summarize_search(org="first-copy")[0], "feed": cluster.send_request("GET", "/v1/changes")[0], "backup": backup_result}
        return {"search": 200, "feed": 200, "backup": 0}, statuses


if __name__ == "__main__":
    run_case(run_scenario)
