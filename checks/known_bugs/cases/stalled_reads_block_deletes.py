"""A leader whose disk reads do not return must yield, so that a delete succeeds on the other two nodes.

Another document of the organization has an ACL of over 4 KiB. --control gives that document a short ACL.
"""
import glob
import subprocess
import time

from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[int, int]:
    with start_cluster("--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket")
        cluster.put_document("handbook", 1, "handbook", allow=[f"user:employee-{index}" for index in range(3 if is_control else 300)])
        cluster.put_document("t-1", 1, "ticket", org="shop")
        # A split flushes the store, so the row of t-1 is in a table outside the block cache, as in a large cluster.
        cluster.require_success("POST", "/v1/orgs/shop/split", {"partitions": 2})
        assert cluster.wait_until_healthy()
        time.sleep(3)
        partition_id = cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 1})["partition_ids"][0]
        partition = next(entry for entry in cluster.require_success("GET", "/v1/cluster")["partitions"] if entry["id"] == partition_id)
        node = next(node for node in cluster.nodes if node.get_flag("--listen") == partition["leader"])
        with open(f"/proc/self/fdinfo/{node.pidfd}") as pidfd_info:
            pid = pidfd_info.read().split("Pid:")[1].split()[0]
        paths = [f"-P{path}" for path in glob.glob(node.get_flag("--data-dir") + "/**/*.sst", recursive=True)]
        assert paths, "the store has no table"
        tracer = subprocess.Popen(["strace", *paths, "-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=600s", "-p", pid])
        try:
            time.sleep(1)
            assert tracer.poll() is None, "strace did not attach"
            status, deadline = 0, time.monotonic() + 35
            while status != 200 and time.monotonic() < deadline:
                status, response = cluster.send_request("DELETE", "/v1/orgs/acme/documents/t-1?version=2")
                log_event(f"delete: status={status}", response.get("detail", ""))
            log_event("search:", cluster.summarize_search(), "cluster --check:", cluster.run_command("cluster", "--check")[0])
            return 200, status
        finally:
            tracer.kill()
            tracer.wait()


if __name__ == "__main__":
    run_case(run_scenario)
