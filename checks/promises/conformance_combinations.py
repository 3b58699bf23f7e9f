"""Scenarios in which several features meet: repairs, backups, erasures, cursors, tokens, splits, switches and restarts."""

import json
import random
import secrets
import shutil
import signal
import time
from collections import Counter
from pathlib import Path

from cluster import Cluster, Process, wait_until
from conformance import PUBLIC_ACL, Session
from conformance_generations import cut_over, wait_until_ready
from conformance_search import compute_scores, expect_ranking, load_scored_documents, read_remaining_pages
from http_client import Client, Json
from reference_search import SECOND_SCHEME

CLUSTER_FLAGS = ["--partitions", "2", "--split-org", "repaired=3", "--split-org", "erased=2"]
STUCK_VERSION = 1767225600000
# Enough for two nodes to elect a leader, if they wrongly can.
ELECTION_SECONDS = 5


def restart_nodes(session: Session) -> None:
    for node in session.cluster.nodes:
        node.stop_process()
    for node in session.cluster.nodes:
        node.start_process()
    session.cluster.wait_until_healthy()


def expect_command(session: Session, *arguments: str) -> None:
    result = session.cluster.run_command(*arguments)
    session.expect_equal(f"exit code of {arguments}, stderr={result.stderr:.300}", result.returncode, 0)


def export_backup(session: Session, name: str, previous_path: Path | None = None) -> Path:
    """Writes a full backup, or the increment since the backup at previous_path."""
    path = session.cluster.data_directory.parent / f"{name}.ndjson"
    flags = ["--after", json.loads(previous_path.read_text().splitlines()[-1])["position"]] if previous_path else []
    expect_command(session, "export", str(path), *flags)
    return path


def check_cursor_across_switches_and_restarts(session: Session) -> None:
    """A cursor of g2 keeps its scores through a rollback, a split, a repair that revokes, and a crash of all nodes."""
    request: Json = {"query": "vpn tokens printer", "operator": "or", "limit": 3}
    documents = load_scored_documents(session, "paged")
    session.expect_response("POST", "/v1/generations", {"name": "g2", "scheme": SECOND_SCHEME}, 201)
    wait_until_ready(session, "g2")
    scores = compute_scores(session, "paged", "g2", request, documents)
    revoked_id = min(scores, key=scores.__getitem__)
    session.expect_response("PUT", f"/v1/orgs/paged/documents/{revoked_id}/acl", PUBLIC_ACL | {"version": STUCK_VERSION})
    cut_over(session, "g2")
    page = session.search_documents("paged", **request)
    session.expect_response("POST", "/v1/rollback", {"from": "g2"})
    session.expect_response("POST", "/v1/orgs/paged/split", {"partitions": 3})
    begun = session.expect_response("POST", "/v1/orgs/paged/repairs", {"register": "acl", "id": revoked_id, "stuck_version": STUCK_VERSION, "min_stuck_version": STUCK_VERSION, "if_epoch": 0})
    session.expect_response("POST", "/v1/orgs/paged/repairs/complete", {
        "repair_token": begun["repair_token"], "write": {"op": "set_acl", "org": "paged", "id": revoked_id, "version": 2, "allow": []}})
    del scores[revoked_id]
    restart_nodes(session)
    expect_ranking(session, read_remaining_pages(session, "paged", request, page), scores)


def check_backups_around_repairs(session: Session) -> None:
    """Backups from before and after the repairs of all three registers restore only as a chain, and undo no repair."""
    session.put_document("repaired", "kept", "word")
    session.put_document("repaired", "deleted", "word", version=STUCK_VERSION)
    session.put_document("repaired", "edited", "word", version=STUCK_VERSION)
    session.put_document("repaired", "revoked", "word", acl=PUBLIC_ACL | {"version": STUCK_VERSION})
    session.put_document("repaired", "grouped", "word", acl={"version": 1, "allow": ["group:agents"]})
    session.expect_response("PUT", f"/v1/orgs/repaired/groups/agents/members/user:u?version={STUCK_VERSION}")
    full_path = export_backup(session, "full")
    session.expect_response("DELETE", "/v1/orgs/repaired/documents/deleted?version=9", result="superseded")
    for register, names, value in [("content", {"id": "deleted"}, {"op": "delete", "version": 9}),
                                   ("content", {"id": "edited"}, {"op": "put", "version": 8, "body": "other"}),
                                   ("acl", {"id": "revoked"}, {"op": "set_acl", "version": 8, "allow": ["user:ceo"]}),
                                   ("membership", {"group": "agents", "principal": "user:u"}, {"op": "remove_member", "version": 8})]:
        begun = session.expect_response("POST", "/v1/orgs/repaired/repairs", names | {"register": register, "stuck_version": STUCK_VERSION, "min_stuck_version": STUCK_VERSION, "if_epoch": 0})
        session.expect_response("POST", "/v1/orgs/repaired/repairs/complete", {"repair_token": begun["repair_token"], "write": names | value}, result="applied")
    session.expect_response("POST", "/v1/orgs/repaired/split", {"partitions": 4})
    increment_path, later_path = export_backup(session, "increment", full_path), export_backup(session, "later")

    def expect_repaired_state(target: Session, *refused_paths: Path) -> None:
        for path in refused_paths:
            target.expect_equal(f"exit code of a restore of {path.name} over data", target.cluster.run_command("restore", str(path)).returncode, 3)
        target.expect_hits("repaired", "word", "kept")
        target.expect_hits("repaired", "other", "edited")

    expect_repaired_state(session, full_path)
    for index, paths in enumerate([[full_path, increment_path], [later_path]]):
        with Cluster(session.cluster.binary, full_path.parent / f"restored{index}", ["--nodes", "1", "--routers", "1"]) as cluster:
            destination = Session(cluster, session.verdict)
            destination.section = session.section
            for path in paths:
                expect_command(destination, "restore", str(path))
                restart_nodes(destination)
                destination.expect_response("POST", "/v1/orgs/repaired/search", {"query": "word", "user": "u"}, 503, code="restoring")
                destination.expect_response("DELETE", "/v1/orgs/repaired/documents/kept?version=9", None, 503, code="restoring")
            destination.expect_equal("exit code of an older backup on a standby", cluster.run_command("restore", str(full_path)).returncode, 3)
            expect_command(destination, "restore", "activate")
            expect_repaired_state(destination, full_path, increment_path)
            restart_nodes(destination)
            expect_repaired_state(destination)
            expect_repaired_state(session, export_backup(destination, "copy"))


def check_repeated_ticket_list(session: Session) -> None:
    """One request, which a cache would answer wrongly, follows attribute updates and revocations through splits and a crash."""
    generator = random.Random(1)
    request: Json = {"filter": {"status": {"not": "closed"}}, "sort": {"attribute": "updated", "order": "desc"},
                     "attributes": ["status", "updated"], "facets": ["status"], "limit": 5}
    documents: dict[str, Json] = {}
    allowed_principals: dict[str, str] = {}
    principals = {"everyone"}
    for step in range(400):
        document_id, version = f"d{generator.randrange(20)}", step + 1
        operation = generator.choice(["put", "put", "set_attributes", "set_attributes", "set_acl", "set_acl", "delete", "add_member"])
        line: Json = {"op": operation, "org": "listed", "id": document_id, "version": version}
        if operation == "add_member":
            principals ^= {"group:agents"}
            del line["id"]
            line |= {"op": "add_member" if "group:agents" in principals else "remove_member", "group": "agents", "principal": "user:u"}
        elif operation == "set_acl":
            allowed_principals[document_id] = generator.choice(["everyone", "group:agents", "user:other"])
            line["allow"] = [allowed_principals[document_id]]
        elif operation == "delete":
            documents.pop(document_id, None)
        else:
            line["attributes"] = {"status": generator.choice(["open", "pending", "closed"]), "updated": version}
            line |= {"body": "word"} if operation == "put" else {}
            if operation == "put" or document_id in documents:
                documents[document_id] = line["attributes"]
        wait_until(f"{line} is written", lambda: session.cluster.clients[0].send_bulk([line]).body.get("errors") is False)
        if step in (100, 300):
            session.expect_response("POST", "/v1/orgs/listed/split", {"partitions": 2 + step // 100})
        elif step == 200:
            restart_nodes(session)
        matches = sorted(((attributes["updated"], key, attributes) for key, attributes in documents.items()
                          if allowed_principals.get(key) in principals and attributes["status"] != "closed"), reverse=True)
        for query, generation in [("word", "g1"), ("", "g2")]:
            page = session.search_documents("listed", query, generation=generation, **request)
            values = page.get("facets", {}).get("status", {}).get("values", [])
            session.expect_equal(
                f"hits, total and facet of query={query!r} after {line}",
                ([(hit["version"], hit["id"], hit.get("attributes")) for hit in page["hits"]], page.get("total"),
                 {value["value"]: value["count"] for value in values}),
                (matches[:5], len(matches), Counter(attributes["status"] for _, _, attributes in matches)))


def list_files_containing(nodes: list[Process], marker: bytes) -> list[Path]:
    paths = []
    for node in nodes:
        for path in Path(node.entry["data_dir"]).rglob("*"):
            try:
                if marker in path.read_bytes():
                    paths.append(path)
            except (FileNotFoundError, IsADirectoryError):
                pass
    return paths


def check_erasure_with_backup_and_absent_node(session: Session) -> None:
    """An erasure that one node misses leaves every file, and outlasts a split, a restore and a crash."""
    marker, nodes = secrets.token_hex(16), session.cluster.nodes
    for index in range(20):
        session.put_document("erased", f"d{index}", f"word {marker}", attributes={"secret": marker})
    backup_path = export_backup(session, "before-erasure")
    session.expect_equal("a file has the marker before the erasure", bool(list_files_containing(nodes, marker.encode())), True)
    nodes[0].stop_process(signal.SIGTERM)
    session.expect_response("DELETE", "/v1/orgs/erased")
    nodes[0].start_process()
    restart_nodes(session)
    session.expect_response("POST", "/v1/orgs/erased/split", {"partitions": 4})
    for generation in ("g1", "g2"):
        session.expect_hits("erased", "*", "", generation=generation)
    session.expect_equal("a later backup has the marker", marker in export_backup(session, "after-erasure").read_text(), False)
    try:
        wait_until("no file has the marker", lambda: not list_files_containing(nodes, marker.encode()))
    except TimeoutError:
        pass
    session.expect_equal("files with the marker", list_files_containing(nodes, marker.encode()), [])
    result = session.cluster.run_command("restore", str(backup_path), "--org", "erased", "--activate")
    session.expect_equal("a restore's exit code, and whether it names the erasure", (result.returncode, "org_erased" in result.stderr), (3, True))
    lines = [{"op": "put", "org": "erased", "id": f"d{index}", "version": 2, "acl": PUBLIC_ACL} for index in range(20)]
    items = session.expect_response("POST", "/v1/bulk", "\n".join(map(json.dumps, lines)).encode())["items"]
    session.expect_equal("codes of later puts", [item.get("code") for item in items], ["org_erased"] * 20)
    session.expect_hits("erased", "*", "")


def check_revocations_survive_return_to_former_host(session: Session) -> None:
    """A node moves to another host, and returns to its old disk and mark beside a node that has missed two revocations."""
    migrated, holder, lagging = session.cluster.nodes
    directories = [Path(migrated.entry["data_dir"]), migrated.get_mark_directory()]
    session.put_document("migrated", "revoked", "word")
    token = session.expect_response("POST", "/v1/tokens", {"role": "search"}, 201)
    migrated.stop_process(signal.SIGTERM)
    for directory in directories:
        shutil.copytree(directory, directory.with_suffix(".old"))
    migrated.remove_mark()
    migrated.start_process()
    session.cluster.wait_until_healthy()
    lagging.stop_process()
    session.expect_response("PUT", "/v1/orgs/migrated/documents/revoked/acl", {"version": 2, "allow": []})
    session.expect_response("DELETE", f"/v1/tokens/{token['id']}")
    for process in [migrated, holder, *session.cluster.routers]:
        process.stop_process()
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".old").rename(directory)
    for process in [migrated, lagging, *session.cluster.routers]:
        process.start_process()

    def expect_no_access() -> None:
        search = ("POST", "/v1/orgs/migrated/search", {"query": "word", "user": "u"})
        client = session.cluster.clients[0]
        wait_until("the router runs", lambda: client.send_request("GET", "/healthz").status == 200)
        session.expect_equal("hits after the revocation", client.send_request(*search).body.get("hits", []), [])
        session.expect_equal("the revoked token is refused", Client(client.url, token["token"]).send_request(*search).status in (401, 503), True)

    time.sleep(ELECTION_SECONDS)
    expect_no_access()
    holder.start_process()
    session.cluster.wait_until_healthy()
    expect_no_access()
    session.expect_hits("migrated", "word", "")


CHECKS = [check_cursor_across_switches_and_restarts, check_backups_around_repairs, check_erasure_with_backup_and_absent_node,
          check_repeated_ticket_list, check_revocations_survive_return_to_former_host]
