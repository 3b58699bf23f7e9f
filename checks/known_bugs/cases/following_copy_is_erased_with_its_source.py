"""The erasure of an organization must not silently erase the name that `restore --follow --as` has given to its copy.

With --control, the restore does not follow.
"""
import tempfile
import time

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as cluster:
        url = f"file://{directory}/search"
        cluster.put_document("t-1", 1, "ticket", org="shop")
        assert cluster.run_command("backup", "create", url)[0] == 0
        exit_code, output = cluster.run_command("restore", url, "--org", "shop", "--as", "store", *([] if is_control else ["--follow"]))
        assert exit_code == 0, output
        cluster.require_success("DELETE", "/v1/orgs/shop")
        assert cluster.run_command("backup", "create", url)[0] == 0
        time.sleep(3)
        log_event("restore activate:", *cluster.run_command("restore", "activate", "--org", "store"))
        status, _ = cluster.send_request("PUT", "/v1/orgs/store/documents/t-2", {"version": 1, "body": "ticket"})
        return "store is erased: False", f"store is erased: {status == 410}"


if __name__ == "__main__":
    run_case(run_scenario)
