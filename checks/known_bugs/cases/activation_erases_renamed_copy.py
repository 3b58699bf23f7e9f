"""`restore activate --org COPY` must not report success without a warning after it has permanently erased COPY.

The source organization is erased, and a backup taken, between the restore and its activation. With --control, that follows the activation.
"""
import tempfile

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as cluster:
        url = f"file://{directory}/search"
        cluster.put_document("t-1", 1, "ticket", org="shop")
        assert cluster.run_command("backup", "create", url)[0] == 0
        assert cluster.run_command("restore", url, "--org", "shop", "--as", "store", *(["--activate"] if is_control else []))[0] == 0
        cluster.require_success("DELETE", "/v1/orgs/shop")
        assert cluster.run_command("backup", "create", url)[0] == 0
        exit_code, output = (0, "") if is_control else cluster.run_command("restore", "activate", "--org", "store")
        log_event("restore activate:", exit_code, output)
        if exit_code != 0 or "Warning" in output:
            return "reported", "reported"
        path = "/v1/orgs/store/documents/t-1"
        return (200, 200), (cluster.send_request("GET", path)[0], cluster.send_request("PUT", path, {"version": 2, "body": "ticket"})[0])


if __name__ == "__main__":
    run_case(run_scenario)
