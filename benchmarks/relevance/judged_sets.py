#!/usr/bin/env python3
"""Prints nDCG@10 on Cranfield, XQuAD and SQuAD, for genswitch or OpenSearch. README.md has the method."""

import argparse
import collections
import dataclasses
import functools
import json
import math
import pathlib
import random
import re
import statistics
from collections.abc import Callable

from service import READER_ACL, Cluster, Connection, Json, add_typo, start_cluster

PRESETS = {"cranfield": "english", "en": "english", "de": "german", "zh": "multilingual", "squad": "english"}
OPENSEARCH_ANALYZERS = {"cranfield": "english", "en": "english", "de": "german", "zh": "cjk", "squad": "english"}


@dataclasses.dataclass
class JudgedSet:
    documents: list[Json]
    # Each query has the IDs of its relevant documents.
    queries: list[tuple[str, set[str]]]


def read_cranfield(directory: pathlib.Path) -> JudgedSet:
    def read_records(name: str) -> list[dict[str, str]]:
        records = [re.split(r"^\.([TABW])\s*$", text, flags=re.MULTILINE) for text in (directory / name).read_text().split(".I ")[1:]]
        return [{key: " ".join(value.split()) for key, value in zip(["I", *parts[1::2]], parts[::2], strict=True)} for parts in records]

    relevant_ids = collections.defaultdict(set)
    for query_number, document_id, grade in map(str.split, (directory / "cranqrel").read_text().splitlines()):
        if int(grade) > 0:
            relevant_ids[int(query_number)].add(document_id)
    return JudgedSet(
        [{"id": record["I"], "title": record["T"], "body": record["W"]} for record in read_records("cran.all.1400")],
        [(record["W"], relevant_ids[number]) for number, record in enumerate(read_records("cran.qry"), 1)],
    )


def read_squad(*paths: pathlib.Path) -> JudgedSet:
    judged = JudgedSet([], [])
    for article in (article for path in paths for article in json.loads(path.read_text())["data"]):
        for paragraph in article["paragraphs"]:
            document_id = f"p{len(judged.documents)}"
            judged.documents.append({"id": document_id, "body": paragraph["context"]})
            judged.queries += [(question["question"], {document_id}) for question in paragraph["qas"]]
    return judged


def read_set(directory: pathlib.Path, name: str) -> JudgedSet:
    if name == "cranfield":
        return read_cranfield(directory)
    if name != "squad":
        return read_squad(directory / f"xquad.{name}.json")
    judged = read_squad(directory / "train-v1.1.json", directory / "dev-v1.1.json")
    return JudgedSet(judged.documents, judged.queries[::19])


def divide_set(name: str, judged: JudgedSet, org_size: int, copy_count: int) -> dict[str, JudgedSet]:
    """Returns organizations of org_size consecutive documents. Each has the queries for which it has a relevant document."""
    orgs = {}
    for first in range(0, len(judged.documents), org_size):
        documents = judged.documents[first : first + org_size]
        ids = {document["id"] for document in documents}
        queries = [(text, relevant_ids & ids) for text, relevant_ids in judged.queries if relevant_ids & ids]
        orgs |= {f"{name}-{first}-{copy}": JudgedSet(documents, queries) for copy in range(copy_count)}
    return orgs


def compute_ndcg(hit_ids: list[str], relevant_ids: set[str]) -> float:
    gain = sum(1 / math.log2(rank + 2) for rank, hit_id in enumerate(hit_ids) if hit_id in relevant_ids)
    return gain / sum(1 / math.log2(rank + 2) for rank in range(min(len(relevant_ids), 10)))


def print_row(label: str, orgs: dict[str, JudgedSet], search: Callable[[str, str, bool], list[str]]) -> None:
    queries = [(org, text, relevant_ids) for org, judged in orgs.items() for text, relevant_ids in judged.queries]
    misspelled = [(org, add_typo(text, random.Random(text)), relevant_ids) for org, text, relevant_ids in queries]
    means = [
        statistics.mean(compute_ndcg(search(org, text, corrects_typos), relevant_ids) for org, text, relevant_ids in variant)
        for variant in (queries, misspelled)
        for corrects_typos in (False, True)
    ]
    print(*(f"{mean:10.4f}" for mean in means), label, flush=True)


def search_genswitch(cluster: Cluster, org: str, text: str, corrects_typos: bool) -> list[str]:
    request = {"query": text, "syntax": "plain", "snippets": False, "generation": "judged"} | ({"typos": "auto"} if corrects_typos else {})
    return [hit["id"] for hit in cluster.run_search(org, request)["hits"]]


def search_opensearch(connection: Connection, match_type: str, index: str, text: str, corrects_typos: bool) -> list[str]:
    match = {"query": text, "fields": ["title", "body"], "type": match_type} | ({"fuzziness": "AUTO:4,8"} if corrects_typos else {})
    response = connection.send_request("POST", f"/{index}/_search", [{"query": {"multi_match": match}, "_source": False}])
    return [hit["_id"] for hit in response["hits"]["hits"]]


def measure_opensearch(url: str, name: str, judged: JudgedSet) -> None:
    connection, field = Connection(url), {"type": "text", "analyzer": OPENSEARCH_ANALYZERS[name]}
    connection.send_request("PUT", f"/{name}", [{"mappings": {"properties": {"title": field, "body": field}}}])
    lines = [line for document in judged.documents for line in ({"index": {"_id": document["id"]}}, document)]
    connection.send_request("POST", f"/{name}/_bulk?refresh=true", lines)
    for match_type in ["best_fields", "most_fields"] if name == "cranfield" else ["best_fields"]:
        print_row(f"{name} {match_type}", {name: judged}, functools.partial(search_opensearch, connection, match_type))
    connection.send_request("DELETE", f"/{name}", [])


def measure_genswitch(binary: str, name: str, orgs: dict[str, JudgedSet], schemes: list[str], table_partition_count: int | None, late_share: float) -> None:
    """With table_partition_count, scores come from a table of statistics, which lacks the last late_share of the documents."""
    flags = ["--node-flag=--table-documents=1", *(f"--split-org={org}={table_partition_count}" for org in orgs)] if table_partition_count else []
    early_puts, puts = [], []
    for org, judged in orgs.items():
        org_puts = [{"org": org, "version": 1, "acl": READER_ACL} | document for document in judged.documents]
        early_puts += org_puts[: len(org_puts) - int(late_share * len(org_puts))]
        puts += org_puts
    with start_cluster(binary, *flags) as cluster:
        cluster.run_command("import", "-", lines=early_puts)
        for scheme in schemes:
            cluster.run_command("rebuild", "--scheme", scheme, "--name", "judged")
            cluster.run_command("import", "-", lines=puts)
            profile = cluster.run_search(next(iter(orgs)), {"query": "the", "generation": "judged", "profile": True})["profile"]
            if table_partition_count and "table_id" not in profile.get("statistics", {}):
                raise RuntimeError(f"table_partition_count is {table_partition_count}, but the statistics are {profile.get('statistics')}")
            print_row(f"{name} {scheme}", orgs, functools.partial(search_genswitch, cluster))
            cluster.run_command("generation", "drop", "judged")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path, help="has the files that README.md lists")
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("--genswitch", metavar="BINARY")
    target.add_argument("--opensearch", metavar="URL")
    parser.add_argument("--sets", nargs="+", choices=PRESETS, default=["cranfield", "en", "de", "zh"])
    parser.add_argument("--schemes", nargs="+", help="presets or JSON objects (default: the preset of each set's language)")
    parser.add_argument("--tuning", action="store_true", help="use the odd-numbered queries instead of the even-numbered ones")
    parser.add_argument("--table", type=int, metavar="PARTITIONS", help="score from a table of statistics, sampled from the first of so many partitions")
    parser.add_argument("--late-share", type=float, default=0, help="load this share of the documents after the first scheme's table is built")
    parser.add_argument("--org-size", type=int, help="divide each set into organizations of so many documents")
    parser.add_argument("--copies", type=int, default=1, help="average over so many organizations with equal documents, whose statistics have different noise")
    options = parser.parse_args()
    print(*(f"{heading:>10}" for heading in ("correct", "+ typos", "misspelled", "+ typos")))
    for name in options.sets:
        judged = read_set(options.directory, name)
        judged.queries = judged.queries[0 if options.tuning else 1 :: 2]
        if options.opensearch:
            measure_opensearch(options.opensearch, name, judged)
        else:
            orgs = divide_set(name, judged, options.org_size or len(judged.documents), options.copies)
            measure_genswitch(options.genswitch, name, orgs, options.schemes or [PRESETS[name]], options.table, options.late_share)


if __name__ == "__main__":
    main()
