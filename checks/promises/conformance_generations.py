"""Conformance of generations, the route and the process commands."""

import os
import subprocess

from cluster import wait_until
from conformance import Session
from conformance_search import compute_scores, expect_ranking, load_scored_documents, read_remaining_pages
from http_client import Json
from reference_search import SECOND_SCHEME


def wait_until_ready(session: Session, name: str) -> None:
    wait_until(f"generation {name} is ready", lambda: session.send_request(
        "GET", f"/v1/generations/{name}").body.get("state") == "ready")


def cut_over(session: Session, name: str, body: Json | None = None, **fields: object) -> Json:
    """Waits for the gate first, because a saturated machine can fail its lag check."""
    wait_until(f"gate of {name}", lambda: session.send_request("POST", f"/v1/generations/{name}/verify").body.get("passed"))
    return session.expect_response("POST", f"/v1/generations/{name}/cutover", body, **fields)


def check_generations(session: Session) -> None:
    expect, path, search_path = session.expect_response, "/v1/generations/g2", "/v1/orgs/route/search"
    documents = load_scored_documents(session, "route")
    request: Json = {"query": "resetting accessKey", "operator": "or", "limit": 4}
    epoch = expect("GET", "/v1/route", active="g1", previous=None, pending_partitions=[])["epoch"]
    expect("POST", "/v1/rollback", {"from": "g1"}, 409, code="no_rollback_target")
    expect("POST", "/v1/rollback", {}, 400)
    for method, suffix in [("GET", ""), ("DELETE", ""), ("POST", "/pause"), ("POST", "/verify"), ("POST", "/cutover")]:
        expect(method, path + suffix, None, 404)
    expect("POST", search_path, request | {"user": "u", "generation": "g2"}, 409, code="generation_not_ready")
    creation = {"name": "g2", "scheme": SECOND_SCHEME, "paused": True}
    position = expect("POST", "/v1/generations", creation, 201, paused=True, state="building")["snapshot_position"]
    expect("POST", "/v1/generations", creation, snapshot_position=position)
    expect("POST", "/v1/generations", creation | {"scheme": {"analyzer": {"tokenizer": "simple"}}}, 409, code="generation_exists")
    session.expect_equal("progress fields", set(expect("GET", path, name="g2", scheme=SECOND_SCHEME)["progress"]),
                         {"documents_done", "documents_total", "bytes_done", "bytes_total", "eta_seconds"})
    session.expect_equal("gate checks", [check["name"] for check in expect("POST", path + "/verify", passed=False)["checks"]],
                         ["built", "lag", "documents", "permissions"])
    session.expect_equal("checks of gate_failed", "checks" in expect("POST", path + "/cutover", None, 409, code="gate_failed"), True)
    expect("POST", path + "/cutover", {"force": True}, 400)
    expect("POST", search_path, request | {"user": "u", "generation": "g2"}, 409, code="generation_not_ready")
    expect("POST", path + "/resume")
    wait_until_ready(session, "g2")
    expect("POST", path + "/pause")
    expect("POST", search_path, request | {"user": "u", "generation": "g2"}, 409, code="generation_not_ready")
    session.expect_equal("state when paused", expect("GET", path, paused=True)["state"] in ("building", "catching_up"), True)
    expect("POST", path + "/resume")
    wait_until_ready(session, "g2")

    first_page = session.search_documents("route", **request)
    expect("POST", path + "/cutover", {"if_epoch": epoch + 100}, 409, code="epoch_conflict")
    epoch = cut_over(session, "g2", {"if_epoch": expect("GET", "/v1/route")["epoch"]}, active="g2", previous="g1")["epoch"]
    expect("POST", path + "/cutover", epoch=epoch)
    second_page = session.search_documents("route", **request)
    for generation, page in [("g1", first_page), ("g2", second_page)]:
        expect_ranking(session, read_remaining_pages(session, "route", request, page),
                       compute_scores(session, "route", generation, request, documents))
    for name in ("g1", "g2"):
        expect("POST", f"/v1/generations/{name}/pause", None, 409, code="generation_in_use")
        expect("DELETE", f"/v1/generations/{name}", None, 409, code="generation_in_use")
    expect("DELETE", path + "?force=true", None, 409, code="generation_in_use")
    expect("POST", "/v1/rollback", {"from": "g2", "if_epoch": epoch - 1}, 409, code="epoch_conflict")
    rollback = {"from": "g2", "if_epoch": epoch}
    epoch = expect("POST", "/v1/rollback", rollback, active="g1", previous="g2")["epoch"]
    expect("POST", "/v1/rollback", {"from": "g2"}, active="g1", epoch=epoch)
    expect("DELETE", path + "?force=true", None, 204)
    old_cursor_request = request | {"user": "u", "cursor": second_page["next_cursor"]}
    expect("POST", search_path, old_cursor_request, 410)
    expect("POST", "/v1/rollback", {"from": "g1"}, 409, code="no_rollback_target")
    # A new generation under the dropped name has another scheme, so the old cursor must not continue in it.
    expect("POST", "/v1/generations", {"name": "g2", "scheme": {"analyzer": {"tokenizer": "whitespace"}}}, 201)
    wait_until_ready(session, "g2")
    expect("POST", search_path, old_cursor_request, 410)
    session.expect_hits("query", "e-mail", "b", generation="g2")
    session.expect_equal("generations", [item["name"] for item in expect("GET", "/v1/generations")["generations"]], ["g1", "g2"])


def check_staged_rollout(session: Session) -> None:
    expect = session.expect_response
    session.expect_equal("route has a rollout", "rollout" in cut_over(session, "g2", {"orgs": ["route"]}, active="g1"), True)
    expect("POST", "/v1/orgs/route/search", {"query": "vpn", "user": "u"}, generation="g2")
    expect("POST", "/v1/orgs/query/search", {"query": "vpn", "user": "u"}, generation="g1")
    expect("POST", "/v1/generations/g2/pause", None, 409, code="generation_in_use")
    expect("DELETE", "/v1/generations/g2", None, 409, code="generation_in_use")
    expect("POST", "/v1/rollback", {"from": "g2"}, active="g1", rollout=None)
    expect("POST", "/v1/orgs/route/search", {"query": "vpn", "user": "u"}, generation="g1")
    cut_over(session, "g2", {"percent": 50}, active="g1")
    session.expect_equal("generations at 50%", {session.search_documents(f"org{index}", "vpn").get("generation")
                                                for index in range(40)}, {"g1", "g2"})
    expect("POST", "/v1/generations/g2/cutover", {"percent": 101}, 400)
    expect("POST", "/v1/rollback", {"from": "g2"}, active="g1", rollout=None)


def check_rollback_after_undone_rollout(session: Session) -> None:
    """Undoing the rollout of g3 must leave g1 as the rollback target of the active g2."""
    session.expect_response("POST", "/v1/generations", {"name": "g3", "scheme": SECOND_SCHEME}, 201)
    wait_until_ready(session, "g3")
    cut_over(session, "g2", active="g2", previous="g1")
    cut_over(session, "g3", {"percent": 10}, active="g2")
    session.expect_response("POST", "/v1/rollback", {"from": "g3"}, active="g2")
    session.expect_response("POST", "/v1/rollback", {"from": "g2"}, active="g1")


def check_commands(session: Session) -> None:
    cluster = session.cluster
    session.expect_equal("mode of cluster.json", os.stat(cluster.data_directory / "cluster.json").st_mode & 0o777, 0o600)
    session.expect_equal("cluster fields", {"control_leader", "nodes", "partitions"}
                         - set(session.expect_response("GET", "/v1/cluster")), set())
    address = cluster.nodes[0].entry["address"]
    session.expect_response("POST", f"/v1/nodes/{address}/drain", None, 400)
    for arguments, exit_code in [("generation status", 0), ("cluster --json", 0), ("generation pause unknown", 3),
                                 ("generation drop unknown", 3), ("rollback", 2), ("up", 1)]:
        session.expect_equal(f"exit code of {arguments}", cluster.run_command(*arguments.split()).returncode, exit_code)
    session.expect_equal("exit code of a second init", subprocess.run(
        [cluster.binary, "init", "--join", ",".join(node.entry["address"] for node in cluster.nodes), "--credentials",
         cluster.data_directory / "credentials"], capture_output=True, timeout=150, check=False).returncode, 3)
    cluster.stop_cluster()
    session.expect_equal("exit code of up after SIGTERM", cluster.supervisor.returncode, 0)
    session.expect_equal("all processes exited", all(process.has_exited() for process in cluster.nodes + cluster.routers), True)
    cluster.start_cluster()
    session.expect_hits("acl", "word", "all denied")


CHECKS = [check_generations, check_staged_rollout, check_rollback_after_undone_rollout, check_commands]
