"""A cluster on one core with a corpus of two organizations, and a closed-loop flood of searches."""
import asyncio
import contextlib
import os
import random
import resource
from collections.abc import Iterator

from flood import run_clients
from local_cluster import Cluster, log_event, poll_until, start_cluster
from open_loop_support import Load, Request, choose_idle_cores, encode_json

DOCUMENT_COUNT = 3000
WORDS = [f"word{index}" for index in range(300)]
MAX_P99_SECONDS = 0.15


def build_text(word_count: int = 100) -> str:
    return " ".join(random.choices(WORDS, k=word_count))


def build_search(org: str = "acme") -> Request:
    return "POST", f"/v1/orgs/{org}/search", encode_json({"query": build_text(5), "operator": "or", "user": "ann"})


def load_corpus(cluster: Cluster) -> None:
    for org, document_count in ("acme", DOCUMENT_COUNT), ("shop", 100):
        cluster.write_bulk([{"op": "put", "org": org, "id": f"t-{index}", "version": 1, "body": build_text(), "acl": {"version": 1, "allow": ["everyone"]}}
                            for index in range(document_count)])
        assert poll_until(lambda: cluster.summarize_search("word1", org=org)[2:3] == ("stale=False",), 60)


@contextlib.contextmanager
def start_cluster_on_one_core(*flags: str, router_count: int = 1, node_count: int = 3, partition_count: int = 1) -> Iterator[tuple[Cluster, Load]]:
    """Yield a cluster with the corpus. This process moves to another core."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster_core, generator_core = choose_idle_cores(2)
    os.sched_setaffinity(0, [cluster_core])
    with start_cluster("--routers", str(router_count), "--nodes", str(node_count), "--partitions", str(partition_count), *flags) as cluster:
        os.sched_setaffinity(0, [generator_core])
        load_corpus(cluster)
        yield cluster, Load([router.get_flag("--listen") for router in cluster.routers], cluster.token)


async def flood_searches(cluster: Cluster, client_count: int, duration_seconds: float) -> None:
    log_event("flood:", await run_clients(cluster, client_count, duration_seconds, lambda _: build_search()))


async def measure_p99(load: Load, org: str, requests_per_second: float, duration_seconds: float) -> float:
    """Return the p99 of the searches of org in seconds. A failure counts as infinitely slow."""
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(load.run_stream(org, requests_per_second, lambda: build_search(org)), duration_seconds)
    await asyncio.gather(*load.tasks)
    latencies = sorted(outcome.latency if outcome.status == 200 else float("inf") for outcome in load.outcomes if outcome.kind == org)
    p50, p99 = (latencies[len(latencies) * percent // 100] for percent in (50, 99))
    log_event(f"{org}: search_count={len(latencies)} p50={1000 * p50:.0f}ms p99={1000 * p99:.0f}ms")
    return p99
