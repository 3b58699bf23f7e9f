"""One node of three whose disk reads do not return must not block a cutover, or the splits behind it.

strace delays each pread64 of the store's tables on a node that does not lead the control group. --control pauses that whole node instead.
"""
import concurrent.futures
import glob
import signal
import subprocess
import time

from local_cluster import log_event, run_case, start_cluster

TIMEOUT_SECONDS = 45


def run_scenario(is_control: bool) -> tuple[dict[str, int], dict[str, int]]:
    with start_cluster("--partitions", "3") as cluster:
        cluster.build_generation("g2")
        cluster.require_success("POST", "/v1/generations/g2/cutover")
        cluster.put_document("t-1", 2, "ticket", org="shop")
        acl = {"version": 1, "allow": ["everyone"]}
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t-{index}", "version": 1, "body": f"ticket {index}", "acl": acl} for index in range(20_000)])
        # A split flushes the store, so the gate reads tables that are not in the block cache, as in a large cluster.
        cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 2})
        time.sleep(1)
        leader = cluster.require_success("GET", "/v1/cluster")["control_leader"]
        node = next(node for node in reversed(cluster.nodes) if node.get_flag("--listen") != leader)
        with open(f"/proc/self/fdinfo/{node.pidfd}") as pidfd_info:
            pid = pidfd_info.read().split("Pid:")[1].split()[0]
        tracer = None
        log_event("stalling", node.get_flag("--listen"))
        if is_control:
            node.send_signal(signal.SIGSTOP)
        else:
            # Without -P, strace would also stall the Go runtime's reads of its cgroup, and the node would stop answering probes.
            paths = [f"-P{path}" for path in glob.glob(node.get_flag("--data-dir") + "/**/*.sst", recursive=True)]
            assert paths, "the store has no table"
            tracer = subprocess.Popen(["strace", *paths, "-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=600s", "-p", pid])
        try:
            time.sleep(1)
            assert tracer is None or tracer.poll() is None, "strace did not attach"
            with concurrent.futures.ThreadPoolExecutor() as pool:
                def send_cutovers() -> int:
                    deadline = time.monotonic() + TIMEOUT_SECONDS
                    while True:
                        status, response = cluster.send_request("POST", "/v1/generations/g1/cutover", timeout_seconds=TIMEOUT_SECONDS)
                        log_event(f"cutover: status={status}", response.get("code", ""))
                        if status in (0, 200) or time.monotonic() > deadline:
                            return status
                cutover = pool.submit(send_cutovers)
                time.sleep(2)
                split_status, _ = cluster.send_request("POST", "/v1/orgs/shop/split", {"partitions": 2}, timeout_seconds=TIMEOUT_SECONDS - 5)
                log_event(f"split: status={split_status}; search:", cluster.summarize_search(org="shop"))
                log_event("cluster --check:", cluster.run_command("cluster", "--check")[0])
                return {"cutover": 200, "split": 200}, {"cutover": cutover.result(), "split": split_status}
        finally:
            if tracer:
                tracer.kill()
                tracer.wait()


if __name__ == "__main__":
    run_case(run_scenario)
