"""After a planned reboot of a move's target while another voter is down, every partition must serve again.

Node 4 is down, and node 3 drains to node 0. Node 0 gets SIGTERM and a reboot as its promotion is proposed. The other nodes
keep running. A short pause of the source, until the target has exited, widens the interval; --no-pause omits it.
--control sends SIGTERM 2 s later, after the promotion. --no-reboot keeps the mark.
"""
import pathlib
import shutil
import signal
import subprocess
import sys
import time

from zoned_cluster import log_event, map_parallel, poll_until, run_in_private_network, start_cluster

SERVICE_TIMEOUT_SECONDS = 40
ATTEMPT_COUNT = 3


def wait_for_log_line(nodes, *fragments, timeout_seconds=20):
    deadline = time.monotonic() + timeout_seconds
    while not any(all(fragment in line for fragment in fragments) for node in nodes for line in pathlib.Path(node.log_path).read_text().splitlines()):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.002)
    return True


def run_attempt():
    """Return whether all organizations can be searched after the reboot."""
    with start_cluster(6, 1, "--partitions", "12", "--moves-per-node", "12") as cluster:
        orgs, target, source, dead = cluster.create_orgs(60), cluster.nodes[0], cluster.nodes[3], cluster.nodes[4]
        dead.stop_process()
        time.sleep(4)
        partition = next(partition for partition in cluster.get_status()["partitions"]
                         if {source.address, dead.address} <= {replica["address"] for replica in partition["replicas"]} and partition["leader"] != source.address)
        group_field = f"group={partition['id']} "
        assert cluster.send_request("POST", f"/v1/nodes/{source.address}/drain")[0] == 202
        assert wait_for_log_line(cluster.nodes, "completed a move", group_field, f"node={target.address}")
        if "--no-pause" not in sys.argv:
            time.sleep(0.02)
            source.child.send_signal(signal.SIGSTOP)
        log_event("promotion proposed:", wait_for_log_line(cluster.nodes, group_field, "learners=[]", timeout_seconds=0.3))
        if "--control" in sys.argv:
            time.sleep(0.15)
            source.child.send_signal(signal.SIGCONT)
            time.sleep(2)
        target.child.terminate()
        assert target.child.wait(30) == 0
        source.child.send_signal(signal.SIGCONT)
        log_event("the target has exited")
        if "--no-reboot" not in sys.argv:
            shutil.rmtree(target.argv[target.argv.index("--mark-dir") + 1])
        time.sleep(4)
        target.start_process()
        time.sleep(3)

        def count_failed_searches():
            return sum(status != 200 for status, _ in map_parallel(lambda org: cluster.search_org(org, timeout_seconds=3), orgs))

        is_serving = poll_until(lambda: count_failed_searches() == 0, SERVICE_TIMEOUT_SECONDS)
        if not is_serving:
            print(subprocess.run([cluster.binary, "cluster", "--url", f"http://{cluster.routers[0].address}", "--token", cluster.token], capture_output=True, text=True).stdout)
        log_event(f"failed searches of {len(orgs)} organizations: expected 0, actual {count_failed_searches()}")
        return is_serving


if __name__ == "__main__":
    run_in_private_network(lambda: 0 if all(run_attempt() for _ in range(ATTEMPT_COUNT)) else 1)
