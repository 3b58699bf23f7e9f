"""Four ordinary searches of 200,000 documents must each stay within a multiple of a similar one: 48 conditions, a facet of an array,
two short prefixes, and a prefix whose groups do not fill the page. --control runs only the similar ones.
"""
import itertools
import random
import statistics
import time
from typing import Any

from local_cluster import Cluster, log_event, poll_until, run_case, start_cluster

DOCUMENT_COUNT, BATCH_SIZE = 200_000, 5000
PROMISED_P99_MS = 150
Search = dict[str, Any]


def load_corpus(cluster: Cluster) -> None:
    generator = random.Random(1)
    syllables = [consonant + vowel for consonant in "bcdfghklmnprstvw" for vowel in "aeiou"]
    vocabulary = ["".join(generator.choices(syllables, k=generator.randint(2, 4))) for _ in range(60_000)]
    weights = list(itertools.accumulate(1 / (rank + 2) for rank in range(len(vocabulary))))
    tags = [f"tag-{index}" for index in range(300)]
    for first in range(0, DOCUMENT_COUNT, BATCH_SIZE):
        cluster.write_bulk([{
            "op": "put", "org": "acme", "id": f"t{index}", "version": 1, "acl": {"version": 1, "allow": ["everyone"]},
            "title": " ".join(generator.choices(vocabulary, cum_weights=weights, k=5)),
            "body": " ".join(generator.choices(vocabulary, cum_weights=weights, k=80)),
            "attributes": {"customer": index % 5000, "channel": index % 3, "category": generator.choice(tags), "tags": generator.sample(tags, 3)},
        } for index in range(first, first + BATCH_SIZE)])
    assert poll_until(lambda: cluster.summarize_search("s*")[2:3] == ("stale=False",), 120)


def measure_latency_ms(cluster: Cluster, search: Search) -> float:
    """Return the median of 7 searches after 2 others."""
    latencies_ms = []
    for limit in range(11, 20):
        start_time = time.perf_counter()
        assert cluster.require_success("POST", "/v1/orgs/acme/search", search | {"user": "ann", "limit": limit})["hits"]
        latencies_ms.append(1000 * (time.perf_counter() - start_time))
    return statistics.median(latencies_ms[2:])


def build_alternatives(count: int) -> Search:
    return {"query": "*", "total": True, "filter": {"or": [{"customer": customer} for customer in range(count)]}}


def run_scenario(is_control: bool) -> tuple[object, object]:
    # Each has a search, a similar one, the highest ratio of their latencies, and a latency that always passes.
    comparisons: dict[str, tuple[Search, Search, int, int]] = {
        "conditions": (build_alternatives(48), build_alternatives(16), 6, 30),
        "array": ({"query": "*", "facets": ["tags"]}, {"query": "*", "facets": ["category"]}, 6, 10),
        "prefixes": ({"query": "s* c*"}, {"query": "s*"}, 60, PROMISED_P99_MS),
        "groups": ({"query": "s*", "group_by": "channel"}, {"query": "s*", "facets": ["channel"]}, 2, PROMISED_P99_MS),
    }
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        assert cluster.run_command("rebuild", "--scheme", "english", "--cutover")[0] == 0
        load_corpus(cluster)
        slow_names = []
        for name, (search, similar, max_ratio, min_limit_ms) in comparisons.items():
            similar_ms, actual_ms = measure_latency_ms(cluster, similar), measure_latency_ms(cluster, similar if is_control else search)
            log_event(name, f"{actual_ms:.0f} ms against {similar_ms:.0f}")
            if actual_ms > max(max_ratio * similar_ms, min_limit_ms):
                slow_names.append(name)
        return [], slow_names


if __name__ == "__main__":
    run_case(run_scenario)
