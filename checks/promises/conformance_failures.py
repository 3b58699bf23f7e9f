"""Conformance under single, scripted failures. It needs five nodes, so that a partition can lose its majority alone."""

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from cluster import wait_until
from conformance import PUBLIC_ACL, Session
from conformance_generations import cut_over, wait_until_ready
from conformance_search import expect_ranking, read_remaining_pages, score_profiled_page
from http_client import Json
from reference_search import SECOND_SCHEME, Query
from workload import WORDS

CLUSTER_FLAGS = ["--nodes", "5", "--partitions", "10", "--split-org", "wide=10"]
DOCUMENT_IDS = [f"d{index}" for index in range(40)]
SEARCH = ("POST", "/v1/orgs/wide/search", {"query": "word", "user": "u", "limit": 100})


def expect_all_documents(session: Session) -> None:
    """Reads each document several times, to reach several replicas."""
    for document_id in DOCUMENT_IDS * 3:
        session.expect_response("GET", f"/v1/orgs/wide/documents/{document_id}", body=f"word {document_id}")
    for generation in ["g1", "g2"] * 3:
        hits = session.search_documents("wide", "word", limit=100, generation=generation)["hits"]
        session.expect_equal("snippets", {hit["id"]: hit["snippet"] for hit in hits},
                             {document_id: f"word {document_id}" for document_id in DOCUMENT_IDS})


def check_partition_without_majority(session: Session) -> None:
    for document_id in DOCUMENT_IDS:
        session.put_document("wide", document_id, f"word {document_id}")
    session.expect_response("POST", "/v1/generations", {"name": "g2", "scheme": SECOND_SCHEME}, 201)
    wait_until_ready(session, "g2")
    cut_over(session, "g2")
    state = session.expect_response("GET", "/v1/cluster")
    control_addresses = {replica["address"] for replica in state["control"]["replicas"]}
    replica_sets = [{replica["address"] for replica in partition["replicas"]} for partition in state["partitions"]]
    lost_addresses = sorted(min(replica_sets, key=lambda addresses: len(addresses & control_addresses)),
                            key=control_addresses.__contains__)[:2]
    nodes = [node for node in session.cluster.nodes if node.entry["address"] in lost_addresses]
    for node in nodes:
        node.stop_process()
    response = session.cluster.clients[0].send_request(*SEARCH)
    session.expect_equal("search is refused, not partial", (response.status, response.body.get("code")), (503, "unavailable"))
    session.expect_response("POST", "/v1/generations/g1/cutover", None, 409, code="gate_failed")
    route = session.expect_response("POST", "/v1/rollback", {"from": "g2"}, 202, active="g1")
    session.expect_equal("pending_partitions is not empty", bool(route.get("pending_partitions")), True)
    for node in nodes:
        node.start_process()
    wait_until("no pending partition", lambda: session.send_request("GET", "/v1/route").body.get("pending_partitions") == [])
    session.expect_response(*SEARCH, generation="g1")
    session.expect_response("POST", "/v1/rollback", {"from": "g2"}, epoch=route.get("epoch"))
    session.cluster.wait_until_healthy()


def check_interrupted_build(session: Session) -> None:
    """Kills all nodes during a build, edits and splits meanwhile, and compares both generations with the reference."""
    generator = random.Random(1)
    bodies = [" ".join(generator.choices(generator.sample(WORDS, 6), k=200)) for _ in range(200)]
    documents: dict[str, Json] = {}

    def write_documents(indexes: Iterable[int], version: int) -> None:
        lines = []
        for index in indexes:
            line = {"op": "delete", "org": "large", "id": f"d{index}", "version": version}
            documents.pop(f"d{index}", None)
            if generator.random() < 0.8:
                documents[f"d{index}"] = {"title": generator.choice(WORDS), "body": generator.choice(bodies),
                                          "attributes": {"sample": index % 10}}
                line |= {"op": "put", "acl": PUBLIC_ACL, **documents[f"d{index}"]}
            lines.append(line)
        wait_until("bulk request without errors", lambda: session.cluster.clients[0].send_bulk(lines).body.get("errors") is False)

    for start in range(0, 20_000, 4000):
        write_documents(range(start, start + 4000), 1)
    session.expect_response("POST", "/v1/generations", {"name": "g3", "scheme": SECOND_SCHEME}, 201)
    for version in (2, 3):
        time.sleep(0.2)
        state = session.send_request("GET", "/v1/generations/g3").body
        print(f"  killing all nodes at state={state.get('state')}, progress={state.get('progress')}", flush=True)
        for node in session.cluster.nodes:
            node.stop_process()
        for node in session.cluster.nodes:
            node.start_process()
        write_documents(generator.sample(range(20_000), 2000), version)
        session.expect_response("POST", "/v1/orgs/large/split", {"partitions": version})
    wait_until_ready(session, "g3")
    request: Json = {"query": "vpn tokens", "limit": 100, "filter": {"sample": 0}, "snippets": False}

    def has_current_table(generation: str) -> bool:
        page = session.search_documents("large", **request, generation=generation, profile=True)
        return Query(generation, request).accepts_statistics(page["profile"]["statistics"], documents)

    # The nodes can have been killed before they replaced a table from early in the load, for which they have about 10 s.
    wait_until("current tables", lambda: has_current_table("g1") and has_current_table("g3"), timeout_seconds=15)
    for generation in ("g1", "g3"):
        query = Query(generation, request)
        for _ in range(3):
            page = session.search_documents("large", **request, generation=generation, profile=True)
            scores = score_profiled_page(session, query, page, documents)
            expect_ranking(session, read_remaining_pages(session, "large", request, page), scores)
    wait_until("gate of g3", lambda: session.send_request("POST", "/v1/generations/g3/verify").body.get("passed"))


def check_corrupt_files(session: Session) -> None:
    """Inverts the middle byte of every text file of one node, then of every segment file of all nodes."""
    for pattern, nodes in [("*.text", session.cluster.nodes[:1]), ("*.seg", session.cluster.nodes)]:
        for node in nodes:
            node.stop_process(signal.SIGTERM)
            for path in Path(node.entry["data_dir"]).rglob(pattern):
                if content := bytearray(path.read_bytes()):
                    content[len(content.rstrip(b"\0")) // 2] ^= 0xFF
                    path.write_bytes(content)
        for node in nodes:
            node.start_process()
        session.cluster.wait_until_healthy()
        expect_all_documents(session)
        session.expect_equal(f"nodes that exited after corruption of {pattern}",
                             [node.log_path.stem for node in nodes if node.has_exited()], [])
        session.cluster.wait_until_healthy()


def check_recovery_command(session: Session) -> None:
    """Loses two idle nodes for good. Every partition keeps one replica, which holds every write."""
    cluster = session.cluster
    command = [cluster.binary, "recover", "--join", ",".join(node.entry["address"] for node in cluster.nodes),
               "--credentials", cluster.data_directory / "credentials", "--accept-data-loss",
               "--lost", ",".join(node.entry["address"] for node in cluster.nodes[:2])]
    result = subprocess.run(command, capture_output=True, text=True, timeout=150, check=False)
    session.expect_equal("recover refuses while the nodes answer", result.returncode != 0, True)
    for node in cluster.nodes[:2]:
        node.stop_process()
        shutil.rmtree(node.entry["data_dir"])
    result = subprocess.run(command, capture_output=True, text=True, timeout=150, check=False)
    session.expect_equal(f"exit code of recover, stderr={result.stderr}", result.returncode, 0)
    for node in cluster.nodes[:2]:
        node.start_process()
    cluster.wait_until_healthy()
    expect_all_documents(session)


CHECKS = [check_partition_without_majority, check_corrupt_files, check_recovery_command, check_interrupted_build]
