#!/usr/bin/env python3
"""Prints the CPU time and the latency of each search feature through HTTP. README.md has the method."""

import argparse
import json
import pathlib
import random
import re
import statistics
import time
from collections.abc import Callable, Iterator

from service import READER_ACL, Cluster, Json, add_typo, start_cluster

SMALL_DOCUMENT_COUNT = 500
RUN_COUNT = 3
NO_BOOSTS = {"exact_word_boost": 0, "adjacency_boost": 0}
SCORERS: dict[str, Json] = {
    "base": NO_BOOSTS,
    "exact": {"adjacency_boost": 0},
    "adjacency": {"exact_word_boost": 0},
    "recency": NO_BOOSTS | {"recency": {"attribute": "updated"}},
    "preset": {},
}
# Each turns some words of a document, and that document, into a search.
FEATURES: dict[str, Callable[[str, Json], Json]] = {
    "none": lambda words, _: {"query": words},
    "typos, correct": lambda words, _: {"query": words, "typos": "auto"},
    "typos, misspelled": lambda words, _: {"query": add_typo(words, random.Random(words)), "typos": "auto"},
    "prefix": lambda words, _: {"query": words + "*"},
    "prefix, misspelled": lambda words, _: {"query": add_typo(words, random.Random(words)) + "*", "typos": "auto"},
    "synonym": lambda words, document: {"query": " ".join([f"alias{document['id']}", *words.split()[1:]])},
    "passages": lambda words, _: {"query": words, "passages": 3},
    "condition": lambda words, _: {"query": words + " status:open"},
    "document ID": lambda _, document: {"query": document["id"]},
    "exact word": lambda words, _: {"query": words, "generation": "exact"},
    "adjacency": lambda words, _: {"query": words, "generation": "adjacency"},
    "recency": lambda words, _: {"query": words, "generation": "recency"},
    "preset": lambda words, _: {"query": words, "generation": "preset"},
}


def list_lines(org: str, documents: list[Json]) -> Iterator[Json]:
    for index, document in enumerate(documents):
        attributes = {"status": "open" if index % 4 == 0 else "solved", "updated": int(time.time()) - index * 7919 % 1000 * 86400}
        yield document | {"org": org, "version": 1, "acl": READER_ACL, "attributes": attributes}


def draw_queries(documents: list[Json], query_count: int, generator: random.Random) -> list[tuple[str, Json]]:
    """Returns one to three consecutive long words of random documents."""
    queries: list[tuple[str, Json]] = []
    while len(queries) < query_count:
        document = generator.choice(documents)
        if words := re.findall(r"\b[a-z]{4,}\b", document["body"]):
            start = generator.randrange(len(words))
            queries.append((" ".join(words[start : start + generator.randint(1, 3)]), document))
    return queries


def read_cpu_seconds(cluster: Cluster) -> float:
    processes = cluster.description["nodes"] + cluster.description["routers"]
    paths = [path for process in processes for path in pathlib.Path(f"/proc/{process['pid']}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_org(cluster: Cluster, org: str, documents: list[Json], query_count: int, names: list[str]) -> None:
    generator = random.Random(1)
    cpu_seconds: dict[str, list[float]] = {name: [] for name in names}
    latencies: dict[str, list[float]] = {name: [] for name in names}
    for run in range(RUN_COUNT):
        queries = draw_queries(documents, query_count, generator)
        sets = [[f"alias{document['id']}", words.split()[0]] for words, document in queries]
        cluster.send_request("PUT", f"/v1/orgs/{org}/synonyms", [{"version": run + 1, "sets": sets}])
        for words, _ in queries:
            cluster.run_search(org, {"query": words, "generation": "base"})
        for name in names:
            start_cpu_seconds = read_cpu_seconds(cluster)
            for index, (words, document) in enumerate(queries):
                # Another user for each search bypasses the cache of answers.
                request, start_time = {"generation": "base", "user": f"{name} {index}"} | FEATURES[name](words, document), time.perf_counter()
                cluster.run_search(org, request)
                latencies[name].append(time.perf_counter() - start_time)
            cpu_seconds[name].append((read_cpu_seconds(cluster) - start_cpu_seconds) / query_count)
    print(f"{org}: {len(documents)} documents\n{'feature':20} {'CPU µs of each run':>20} {'ratio':>6} {'p99 ms':>7}")
    for name, runs in cpu_seconds.items():
        ratio, p99_seconds = sum(runs) / sum(cpu_seconds["none"]), statistics.quantiles(latencies[name], n=100)[98]
        print(f"{name:20}", *(f"{seconds * 1e6:6.0f}" for seconds in runs), f"{ratio:6.2f} {p99_seconds * 1e3:7.2f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=pathlib.Path, help="NDJSON with id, title and body")
    parser.add_argument("--genswitch", metavar="BINARY", required=True)
    parser.add_argument("--queries", type=int, default=400, help="for each feature and run")
    parser.add_argument("--features", nargs="+", choices=list(FEATURES)[1:], default=list(FEATURES)[1:])
    options = parser.parse_args()
    with options.corpus.open() as lines:
        documents = [json.loads(line) for line in lines]
    documents_by_org = {"small": documents[:SMALL_DOCUMENT_COUNT], "large": documents, "split": documents}
    with start_cluster(options.genswitch, "--split-org", "split=4") as cluster:
        for org, members in documents_by_org.items():
            cluster.run_command("import", "-", lines=list_lines(org, members))
        for name, scorer in SCORERS.items():
            cluster.run_command("rebuild", "--name", name, "--scheme", json.dumps({"preset": "english", "scorer": scorer}))
        for org, members in documents_by_org.items():
            measure_org(cluster, org, members, options.queries, ["none", *options.features])


if __name__ == "__main__":
    main()
