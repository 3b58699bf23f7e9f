"""After a change from BM25 to TF-IDF that shares the index, the first searches must not take over twice the CPU time of those in a full build.

With --control, both generations are full builds.
"""
import os
import random
import signal

from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster

DOCUMENT_COUNT, SEARCH_COUNT, MAX_RATIO = 100_000, 200, 2
ANALYZER = {"tokenizer": "simple", "filters": ["lowercase"]}
WORDS = [f"w{rank}" for rank in range(1, 5001)]


def read_cpu_seconds(pid: int) -> float:
    with open(f"/proc/{pid}/stat") as stat_file:
        return sum(map(int, stat_file.read().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def measure_searches(cluster: Cluster, name: str, is_full: bool) -> float:
    cluster.require_success("POST", "/v1/generations", {"name": name, "scheme": {"analyzer": ANALYZER, "scorer": {"type": "tfidf"}}, "full": is_full})
    assert poll_until(lambda: cluster.require_success("GET", f"/v1/generations/{name}")["state"] == "ready", 120)
    cluster.require_success("POST", f"/v1/generations/{name}/cutover", {})
    generator, start_seconds = random.Random(2), read_cpu_seconds(cluster.nodes[0].child.pid)
    for _ in range(SEARCH_COUNT):
        request = {"query": " ".join(generator.sample(WORDS[:40], 3)), "operator": "or", "user": "ann", "snippets": False}
        assert cluster.require_success("POST", "/v1/orgs/acme/search", request)["hits"]
    return read_cpu_seconds(cluster.nodes[0].child.pid) - start_seconds


def run_scenario(is_control: bool) -> tuple[object, object]:
    generator, weights = random.Random(1), [1 / rank for rank in range(1, len(WORDS) + 1)]
    text = generator.choices(WORDS, weights, k=1_000_000)
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.nodes[0].stop_process(signal.SIGTERM)
        cluster.nodes[0].start_process()  # It becomes a child, whose PID is known.
        assert cluster.wait_until_healthy()
        for first in range(0, DOCUMENT_COUNT, 5000):
            offsets = {number: generator.randrange(len(text) - 300) for number in range(first, first + 5000)}
            cluster.write_bulk([{"op": "put", "org": "acme", "id": f"t{number}", "version": 1, "acl": {"version": 1, "allow": ["everyone"]},
                                 "body": " ".join(text[offset:offset + 20 + number % 280])} for number, offset in offsets.items()])
        cluster.require_success("POST", "/v1/generations", {"name": "bm25", "scheme": {"analyzer": ANALYZER, "scorer": {"type": "bm25"}}, "full": True})
        assert poll_until(lambda: cluster.require_success("GET", "/v1/generations/bm25")["state"] == "ready", 120)
        cluster.require_success("POST", "/v1/generations/bm25/cutover", {})
        cluster.require_success("DELETE", "/v1/generations/g1?force=true")
        changed_seconds, full_seconds = measure_searches(cluster, "changed", is_control), measure_searches(cluster, "full", True)
        log_event(f"{changed_seconds=:.2f} {full_seconds=:.2f}")
        return {"is_within_ratio": True}, {"is_within_ratio": changed_seconds <= MAX_RATIO * full_seconds}


if __name__ == "__main__":
    run_case(run_scenario)
