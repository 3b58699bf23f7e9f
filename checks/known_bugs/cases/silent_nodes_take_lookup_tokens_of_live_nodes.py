"""A router must write to a partition that has had a majority and a leader for 10 s.

All 48 nodes pause for 5 s under 10 searches a second for each router. A third of them, at most one of each partition, stay paused.
From 10 s later, a client of each router changes one ACL after another. --control pauses only that third.
"""
import functools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, Process, log_event, run_case, start_cluster

NODE_COUNT, ROUTER_COUNT, ORG_COUNT, SEARCH_COUNT, RECOVERY_SECONDS, DURATION_SECONDS = 48, 8, 120, 50, 10, 30


def choose_zone(cluster: Cluster) -> list[Process]:
    """Return nodes of which no group has two."""
    status = cluster.require_success("GET", "/v1/cluster")
    groups = [{replica["address"] for replica in group["replicas"]} for group in [*status["partitions"], status["control"]]]
    addresses: set[str] = set()
    for node in cluster.nodes:
        if not any(node.get_flag("--listen") in group and group & addresses for group in groups):
            addresses.add(node.get_flag("--listen"))
    return [node for node in cluster.nodes if node.get_flag("--listen") in addresses]


def write_acls(cluster: Cluster, version: int, router_index: int) -> list[tuple[int, int, float, str]]:
    """Return the start second, status, duration and detail of each write that failed or took over 2 s."""
    start_time, outcomes = time.monotonic(), []
    for org_index in range(ORG_COUNT):
        if (send_time := time.monotonic()) > start_time + DURATION_SECONDS:
            break
        status, response = cluster.send_request("PUT", f"/v1/orgs/org{org_index}/documents/t{router_index}/acl", {"version": version, "allow": ["user:bob"]}, router_index)
        if (duration := time.monotonic() - send_time) > 2 or status != 200:
            outcomes.append((round(send_time - start_time), status, round(duration, 1), response.get("detail", "")))
    return outcomes


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", str(NODE_COUNT), "--routers", str(ROUTER_COUNT), "--partitions", "64") as cluster, ThreadPoolExecutor(ROUTER_COUNT * SEARCH_COUNT) as pool:
        for org_index in range(ORG_COUNT):
            cluster.put_document("ticket", 1, "ticket", org=f"org{org_index}")
        log_event("before:", list(pool.map(functools.partial(write_acls, cluster, 1), range(ROUTER_COUNT))))
        zone = choose_zone(cluster)
        for node in zone if is_control else cluster.nodes:
            node.send_signal(signal.SIGSTOP)
        for org_index in range(SEARCH_COUNT):
            for router_index in range(ROUTER_COUNT):
                pool.submit(cluster.summarize_search, org=f"org{org_index}", router_index=router_index)
            time.sleep(0.1)
        for node in cluster.nodes:
            if node not in zone:
                node.send_signal(signal.SIGCONT)
        time.sleep(RECOVERY_SECONDS)
        groups = cluster.require_success("GET", "/v1/cluster")["partitions"]
        assert all(any(replica["state"] == "leader" for replica in group["replicas"]) for group in groups), "a partition has no leader"
        outcomes = list(pool.map(functools.partial(write_acls, cluster, 2), range(ROUTER_COUNT)))
    for router_outcomes in outcomes:
        log_event(router_outcomes)
    return "0 revocations failed", f"{sum(outcome[1] != 200 for router_outcomes in outcomes for outcome in router_outcomes)} revocations failed"


if __name__ == "__main__":
    run_case(run_scenario)
