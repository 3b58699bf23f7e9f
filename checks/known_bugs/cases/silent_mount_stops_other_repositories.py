"""One silent mount must not stop the backups to another directory.

Opening the descriptor of one repository blocks, as on a hard NFS mount whose server is gone; a FIFO does that here. Each abandoned call keeps one of
the node's 256 slots. A schedule takes one every 46 s, so all after 3.3 hours. Requests for the list take them faster. --control leaves the mount intact.
"""
import concurrent.futures
import os
import tempfile

from local_cluster import log_event, run_case, start_cluster

REQUEST_COUNT = 300


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--routers", "1", "--partitions", "1") as cluster:
        silent_url, intact_url = f"file://{directory}/silent", f"file://{directory}/intact"
        cluster.put_document("t-1", 1, "ticket")
        for url in silent_url, intact_url:
            assert cluster.run_command("backup", "create", url)[0] == 0
        if not is_control:
            os.remove(f"{directory}/silent/repository")
            os.mkfifo(f"{directory}/silent/repository")
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda _: cluster.send_request("GET", f"/v1/backups?url={silent_url}", timeout_seconds=0.2), range(REQUEST_COUNT)))
        assert cluster.wait_until_healthy()
        exit_code, output = cluster.run_command("backup", "create", intact_url, "--timeout", os.environ.get("CREATE_TIMEOUT", "15s"))
        log_event("backup create:", exit_code, output)
        return 0, exit_code


if __name__ == "__main__":
    run_case(run_scenario)
