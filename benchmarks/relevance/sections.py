#!/usr/bin/env python3
"""Prints how many searches across a ticket and its private notes miss it, or what sections cost. README.md has the method."""

import argparse
import json
import pathlib
import random
import re
from collections.abc import Callable, Iterator

from feature_costs import RUN_COUNT, draw_queries, read_cpu_seconds
from service import READER_ACL, Cluster, Connection, Json, start_cluster

QUERY_COUNT = 300
PAGE_SIZE, MAX_HIT_COUNT = 10, 1000
SECTION_ACL = READER_ACL | {"sections": {"notes": {"allow": ["user:agent"]}, "legal": {"allow": ["user:counsel"]}}}
# Each has the names of the sections, and the number of documents for each one that has them.
LAYOUTS: dict[str, tuple[list[str], int]] = {"whole": ([], 1), "few": (["notes"], 50), "half": (["notes"], 2), "all": (["notes"], 1), "partial": (["legal", "notes"], 2)}
REQUESTS: dict[str, Json] = {"ranked": {}, "facets": {"facets": ["status"]}}


def read_tickets(directories: list[pathlib.Path]) -> Iterator[Json]:
    """Yields the issues and pull requests of GitHub backups. Every third comment is private."""
    for directory in directories:
        for path in sorted(directory.glob("[ip]*/*.json")):
            backup = json.loads(path.read_text())
            issue = backup[backup["type"]]
            comments = [event.get("body") or "" for event in backup["events"] if event.get("event") == "commented"]
            body = "\n\n".join([issue.get("body") or "", *(comment for index, comment in enumerate(comments) if index % 3 != 2)])
            sections = {"notes": "\n\n".join(comments[2::3])} if len(comments) > 2 else {}
            yield {"id": f"{directory.name}-{path.stem}", "title": issue["title"], "body": body, "sections": sections, "attributes": {"state": issue["state"]}}


def list_words(text: str) -> set[str]:
    return set(re.findall(r"(?<!\S)[a-z]{5,}(?![^\s,.])", text))


def draw_crossing_queries(tickets: list[Json]) -> list[tuple[str, str]]:
    """Returns pairs of a query and its ticket's ID. One word is only in the ticket's public text, and the other only in its notes."""
    generator = random.Random(1)
    queries: list[tuple[str, str]] = []
    while len(queries) < QUERY_COUNT:
        ticket = generator.choice(tickets)
        public, private = f"{ticket['title']} {ticket['body']}", ticket["sections"].get("notes", "")
        public_words = sorted(word for word in list_words(public) if word not in private.lower())
        private_words = sorted(word for word in list_words(private) if word not in public.lower())
        if public_words and private_words:
            queries.append((f"{generator.choice(public_words)} {generator.choice(private_words)}", ticket["id"]))
    return queries


def print_misses(name: str, tickets: list[Json], find_ids: Callable[[str], list[str]]) -> None:
    ids_by_query = [(find_ids(query), ticket_id) for query, ticket_id in draw_crossing_queries(tickets)]
    unmatched_count = sum(ticket_id not in ids for ids, ticket_id in ids_by_query)
    missed_count = sum(ticket_id not in ids[:PAGE_SIZE] for ids, ticket_id in ids_by_query)
    print(f"{name}: of {QUERY_COUNT} queries on {len(tickets)} tickets, {unmatched_count} lack theirs in {MAX_HIT_COUNT} hits, and {missed_count} in {PAGE_SIZE}")


def measure_misses(cluster: Cluster, tickets: list[Json]) -> None:
    cluster.run_command("import", "-", lines=(ticket | {"org": "tickets", "version": 1, "acl": SECTION_ACL} for ticket in tickets))
    cluster.run_command("rebuild", "--name", "english", "--scheme", '{"preset": "english"}')

    def find_ids(query: str) -> list[str]:
        page = cluster.run_search("tickets", {"query": query, "user": "agent", "generation": "english", "limit": MAX_HIT_COUNT, "snippets": False, "facets": ["state"]})
        if sum(value["count"] for value in page["facets"]["state"]["values"]) != page["total"]:
            raise RuntimeError(f"the facet of {query!r} is {page['facets']}, expected the sum {page['total']}")
        return [hit["id"] for hit in page["hits"]]

    print_misses("genswitch", tickets, find_ids)


def measure_opensearch(connection: Connection, tickets: list[Json]) -> None:
    fields = {name: {"type": "text", "analyzer": "english"} for name in ["title", "body", "notes"]}
    connection.send_request("PUT", "/sections", [{"mappings": {"properties": fields}}])
    lines = [line for ticket in tickets for line in ({"index": {"_id": ticket["id"]}}, {"title": ticket["title"], "body": ticket["body"]} | ticket["sections"])]
    connection.send_request("POST", "/sections/_bulk?refresh=true", lines)

    def find_ids(query: str) -> list[str]:
        match = {"multi_match": {"query": query, "fields": list(fields), "type": "cross_fields", "operator": "and"}}
        return [hit["_id"] for hit in connection.send_request("POST", "/sections/_search", [{"query": match, "size": MAX_HIT_COUNT, "_source": False}])["hits"]["hits"]]

    print_misses("OpenSearch", tickets, find_ids)
    connection.send_request("DELETE", "/sections", [])


def list_divided_lines(org: str, documents: list[Json], names: list[str], documents_per_sectioned: int) -> Iterator[Json]:
    """Moves the last third of some bodies to sections of equal length."""
    for index, document in enumerate(documents):
        line = document | {"org": org, "version": 1, "acl": READER_ACL, "attributes": {"status": ["open", "solved"][index % 4 // 3]}}
        if names and index % documents_per_sectioned == 0:
            body = document["body"]
            ends = [body.rfind(" ", 0, len(body) * (2 * len(names) + part) // (3 * len(names))) + 1 for part in range(len(names))] + [len(body)]
            line |= {"body": body[: ends[0]], "sections": {name: body[ends[part] : ends[part + 1]] for part, name in enumerate(names)}, "acl": SECTION_ACL}
        yield line


def measure_costs(cluster: Cluster, documents: list[Json], query_count: int) -> None:
    for org, layout in LAYOUTS.items():
        cluster.run_command("import", "-", lines=list_divided_lines(org, documents, *layout))
    cluster.run_command("rebuild", "--name", "english", "--scheme", '{"preset": "english"}')
    variants, generator = [(org, "agent") for org in LAYOUTS] + [("all", "customer")], random.Random(1)
    for name, options in REQUESTS.items():
        cpu_seconds: dict[tuple[str, str], list[float]] = {variant: [] for variant in variants}
        for _ in range(RUN_COUNT):
            for runs in cpu_seconds.values():
                runs.append(0)
            # The variants take turns, since the machine's speed varies.
            for _ in range(query_count // 100):
                queries = draw_queries(documents, 100, generator)
                for org, user in generator.sample(variants, len(variants)):
                    start_cpu_seconds = read_cpu_seconds(cluster)
                    for words, _ in queries:
                        cluster.run_search(org, {"query": words, "user": user, "generation": "english"} | options)
                    cpu_seconds[org, user][-1] += (read_cpu_seconds(cluster) - start_cpu_seconds) / query_count
        print(f"{len(documents)} documents, {name}: CPU µs of each run, and the ratio")
        for (org, user), runs in cpu_seconds.items():
            print(f"{org:8} {user:9}", *(f"{seconds * 1e6:6.0f}" for seconds in runs), f"{sum(runs) / sum(cpu_seconds['whole', 'agent']):6.2f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    source, target = parser.add_mutually_exclusive_group(required=True), parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--tickets", type=pathlib.Path, nargs="+", metavar="DIRECTORY", help="GitHub backups, on which misses are counted")
    source.add_argument("--corpus", type=pathlib.Path, help="NDJSON with id, title and body, on which costs are measured")
    target.add_argument("--genswitch", metavar="BINARY")
    target.add_argument("--opensearch", metavar="URL", help="only with --tickets")
    parser.add_argument("--documents", type=int, default=50_000, help="of the corpus")
    parser.add_argument("--queries", type=int, default=1000, help="for each cost and run; a multiple of 100")
    options = parser.parse_args()
    if options.opensearch and options.corpus:
        parser.error("--opensearch needs --tickets")
    if options.opensearch:
        measure_opensearch(Connection(options.opensearch), list(read_tickets(options.tickets)))
        return
    with start_cluster(options.genswitch) as cluster:
        if options.tickets:
            measure_misses(cluster, list(read_tickets(options.tickets)))
        else:
            with options.corpus.open() as lines:
                measure_costs(cluster, [json.loads(line) for line in lines][: options.documents], options.queries)


if __name__ == "__main__":
    main()
