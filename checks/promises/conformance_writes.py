"""Conformance of writes, permissions, bulk, the change feed, bad input and limits."""

import json

from conformance import MEBIBYTE, PUBLIC_ACL, Session
from http_client import Client, Json, get_document_path, quote_identifier


def check_authentication(session: Session) -> None:
    for token in (None, "wrong"):
        client = Client(session.cluster.clients[0].url, token)
        for path in ("/healthz", "/readyz"):
            session.expect_equal(path, client.send_request("GET", path).status, 200)
        for method, path in [("GET", "/v1/route"), ("GET", "/v1/changes"), ("GET", "/v1/cluster"), ("POST", "/v1/bulk"),
                             ("POST", "/v1/orgs/o/search"), ("DELETE", "/v1/orgs/o/documents/d?version=1")]:
            response = client.send_request(method, path)
            session.expect_equal(path, (response.status, response.body.get("code")), (401, "unauthenticated"))
    session.expect_response("GET", "/v1/unknown", None, 404)
    session.expect_response("PATCH", "/v1/route", None, 405)
    session.expect_equal("OpenAPI version", session.expect_response("GET", "/v1/openapi.json")["openapi"][:3], "3.1")


def check_registers(session: Session) -> None:
    expect, path = session.expect_response, "/v1/orgs/split/documents/register"
    first = b'{"version":"5","title":"a","attributes":{"x":1.0,"y":[1,"z"]},"acl":{"version":5,"allow":["user:a","user:b"]}}'
    same = b'{"attributes":{"y":[1e0,"\\u007a"],"x":1},"title":"a","version":5,"acl":{"version":5,"allow":["user:b","user:a","user:a"],"deny":[]}}'
    position = expect("PUT", path, first, result="applied", acl_result="applied", version=5)["position"]
    expect("PUT", path, same, result="duplicate", acl_result="duplicate", version=5, position=position)
    expect("PUT", path, {"version": 5, "title": "b", "acl": {"version": 9}}, 409, code="version_conflict")
    expect("PUT", path, {"version": 9, "title": "b", "acl": {"version": 5}}, 409, code="version_conflict")
    expect("PUT", path, {"version": 1, "acl": {"version": 5}}, 409, code="version_conflict")
    expect("PUT", path + "/acl", {"version": 5, "deny": ["user:a", "user:b"]}, 409, code="version_conflict")
    expect("GET", path + "?user=a", id="register", version=5, title="a", attributes={"x": 1, "y": [1, "z"]})
    expect("PUT", path, {"version": 4, "acl": {"version": 6, "allow": ["user:c"]}},
           result="superseded", acl_result="applied", version=5)
    expect("GET", path + "?user=a", None, 404)
    expect("PUT", path, {"version": 6, "body": "b", "title": None, "acl": PUBLIC_ACL}, result="applied", acl_result="superseded")
    document = expect("GET", path + "?user=c", version=6, body="b")
    session.expect_equal("a put replaces all content", bool(document.get("title") or document.get("attributes")), False)
    expect("DELETE", path + "?version=5", result="superseded", version=6)
    expect("DELETE", path + "?version=6", result="applied", version=6)
    expect("DELETE", path + "?version=6", result="duplicate", version=6)
    expect("PUT", path, {"version": 6, "body": "other"}, result="superseded", version=6)
    expect("GET", path, None, 404)
    expect("PUT", path, {"version": 2**63 - 1}, result="applied", version=2**63 - 1)
    expect("GET", path + "?user=c", version=2**63 - 1)
    expect("GET", path + "?user=a", None, 404)
    expect("DELETE", path + "2?version=3", result="applied")
    expect("PUT", path + "2/acl", PUBLIC_ACL, result="applied")
    expect("PUT", path + "2", {"version": 2}, result="superseded", version=3)
    expect("PUT", path + "2", {"version": 4}, result="applied")
    expect("GET", path + "2?user=anyone", version=4)
    member = "/v1/orgs/split/groups/g/members/user:a?version="
    for method, version, result in [("DELETE", 2, "applied"), ("PUT", 1, "superseded"), ("PUT", 2, "superseded"),
                                    ("PUT", 3, "applied"), ("PUT", 3, "duplicate"), ("DELETE", 3, "applied")]:
        expect(method, f"{member}{version}", result=result)


def check_permissions(session: Session) -> None:
    session.put_document("acl", "none", "word", acl=None)
    session.put_document("acl", "deep", "word", acl={"version": 1, "allow": ["group:g40"]})
    session.put_document("acl", "denied", "word", acl=PUBLIC_ACL | {"deny": ["group:g40"]})
    session.put_document("acl", "closed", "word", acl={"version": 1, "allow": ["user:u"], "deny": ["everyone"]})
    session.put_document("acl", "all", "word", acl={"version": 1, "allow": ["group:all"]})
    session.put_document("acl", "names", "word", acl={"version": 1, "allow": ["user:U", "group:u", "user:g1"]})
    for index in range(41):
        session.expect_response("PUT", f"/v1/orgs/acl/groups/g{(index + 1) % 41}/members/group:g{index}?version=1")
    session.expect_response("PUT", "/v1/orgs/ACL/groups/g1/members/user:u?version=1")
    session.expect_hits("acl", "word", "denied")
    session.expect_hits("acl", "word", "denied", user="g40")
    session.expect_response("POST", "/v1/orgs/acl/search", {"query": "word", "user": "user:u"}, 400)
    session.expect_response("DELETE", "/v1/orgs/acl/groups/group:g1/members/user:u?version=1", None, 400)
    for acl in (None, {"version": 2, "deny": ["user:user:u"]}):
        session.expect_response("PUT", "/v1/orgs/acl/documents/denied", {"version": 2, "acl": acl}, 400)
    session.expect_response("PUT", "/v1/orgs/acl/groups/g1/members/user:u?version=1")
    session.expect_hits("acl", "word", "deep")
    session.expect_response("PUT", "/v1/orgs/acl/groups/all/members/everyone?version=1")
    session.expect_response("DELETE", "/v1/orgs/acl/groups/g20/members/group:g19?version=1")
    session.expect_hits("acl", "word", "all denied")
    session.expect_hits("ACL", "word", "")
    session.expect_response("GET", "/v1/orgs/acl/documents/none?user=u", None, 404)
    session.expect_response("GET", "/v1/orgs/acl/documents/none?user=", None, 400)


def check_identifiers(session: Session) -> None:
    for identifier in ["a/b", "/", "a//b", "a%2Fb", "a b+c?#&", "a/acl", "é" * 128, "\x00", "a\nb", "..", ".", "😀"]:
        encoded = quote_identifier(identifier).replace(".", "%2E")
        path = f"/v1/orgs/{encoded}/documents/{encoded}"
        session.expect_response("PUT", path, {"version": 1, "body": "word", "acl": {
            "version": 1, "allow": [f"group:{identifier}"]}}, result="applied")
        session.expect_response("PUT", f"/v1/orgs/{encoded}/groups/{encoded}/members/user:{encoded}?version=1", result="applied")
        session.expect_response("GET", f"{path}?user={encoded}", id=identifier)
        hits = session.search_documents(encoded, "word", user=identifier)["hits"]
        session.expect_equal("hit ID", [hit["id"] for hit in hits], [identifier])
    session.expect_response("PUT", get_document_path("o", "é" * 128 + "a"), {"version": 1}, 413)
    session.expect_response("PUT", get_document_path("o" * 257, "d"), {"version": 1}, 413)
    session.expect_response("PUT", "/v1/orgs/o/documents/%FF", {"version": 1}, 400)


def check_bad_input(session: Session) -> None:
    path = "/v1/orgs/bad/documents/d"
    for version in [0, -1, 2**63, 1.5, "", "x", "-1", " 1", "0x1", True, None, [1]]:
        session.expect_response("PUT", path, {"version": version}, 400)
    for body in [b"", b"{}", b"[]", b"null", b'{"version":1', b'{"version":1} 1', b'{"Version":1}', b'{"version":1,"version":2}']:
        session.expect_response("PUT", path, body, 400)
    session.expect_response("PUT", "/v1/orgs/surrogate/documents/d", b'{"version":1,"body":"a\\ud800"}')
    session.expect_response("GET", "/v1/orgs/surrogate/documents/d", body="a\ufffd")
    for member in [b'"other":1', b'"title":1', b'"body":"\xff"', b'"acl":{"version":1,"allow":["user:\\ud800"]}',
                   b'"attributes":[]', b'"acl":{}',
                   b'"attributes":{"a":{}}', b'"attributes":{"a":[[1]]}', b'"attributes":{"":1}', b'"attributes":{"a":1,"a":2}',
                   b'"attributes":{"a":1e309}', b'"attributes":{"a":1e-325}', b'"attributes":{"a":' + b"1" * 101 + b"}",
                   b'"attributes":{"a":' + b"[" * 100_000 + b"}", b'"acl":{"version":1,"Deny":[]}',
                   b'"acl":{"version":1,"deny":["user:a"],"deny":[]}', b'"acl":{"version":1,"deny":[null]}',
                   b'"acl":{"version":1,"allow":["a"]}', b'"acl":{"version":1,"deny":["user:"]}',
                   b'"acl":{"version":1,"deny":["Everyone"]}', b'"acl":{"version":1,"allow":"everyone"}']:
        session.expect_response("PUT", path, b'{"version":1,' + member + b"}", 400)
    for parameters in ["", "?version=0", "?version=1&version=2", "?version=1&other=1", f"?version={2**63}"]:
        session.expect_response("DELETE", path + parameters, None, 400)
        session.expect_response("PUT", "/v1/orgs/bad/groups/g/members/user:u" + parameters, None, 400)
    session.expect_response("PUT", "/v1/orgs/bad/groups/g/members/u?version=1", None, 400)
    for parameters in ["?User=u", "?user=a&user=b", "?user=%zz", "?user=a;b=c&other"]:
        session.expect_response("GET", path + parameters, None, 400)
    session.expect_response("GET", "/v1/changes?org=bad", changes=[], caught_up=True)
    for parameters in ["after=garbage", "limit=0", "limit=1001", "limit=x", "org="]:
        session.expect_response("GET", "/v1/changes?" + parameters, None, 400)


def check_limits(session: Session) -> None:
    expect, path = session.expect_response, "/v1/orgs/limits/documents/d"
    body = "word " + "." * (8 * MEBIBYTE - 11) + " last"
    expect("PUT", path, {"version": 1, "title": "t", "body": body, "acl": PUBLIC_ACL})
    expect("GET", path, body=body)
    session.expect_hits("limits", "word last t", "d")
    detail = expect("PUT", path, {"version": 2, "title": "tt", "body": body}, 413).get("detail", "")
    session.expect_equal(f"detail={detail!r} names the field and the limit",
                         "body" in detail and (str(8 * MEBIBYTE) in detail or "8 MiB" in detail), True)
    principals = [f"user:{index}" for index in range(10_000)]
    expect("PUT", path + "/acl", {"version": 2, "allow": principals})
    expect("PUT", path + "/acl", {"version": 3, "allow": principals, "deny": ["user:9999"]}, 400)
    session.expect_hits("limits", "word", "d", user="9999")
    expect("PUT", path, {"version": 2, "attributes": {"a": "x" * 65_537}}, 413)
    expect("PUT", path, {"version": 2, "attributes": {"a" * 257: 1}}, 413)
    expect("DELETE", path + "?version=2", result="applied")
    session.expect_hits("limits", " ".join(f"{index:03x}" for index in range(4096)) + " ", "", operator="or", limit=1000)
    expect("POST", "/v1/orgs/limits/search", {"query": "a" * 16_385, "user": "u"}, 413)
    expect("POST", "/v1/orgs/limits/search", {"query": "a", "user": "u", "filter": {"a": ["x" * 100] * 3000}}, 413)
    line = b'{"op":"delete","org":"limits","id":"e","version":1}\n'
    expect("POST", "/v1/bulk", line.ljust(64 * MEBIBYTE), errors=False)
    expect("POST", "/v1/bulk", line.ljust(64 * MEBIBYTE + 1), 413)


def check_bulk(session: Session) -> None:
    prefix = b'{"org":"bulk","id":"d",'
    grants = [prefix + b'"op":"set_acl","version":1,"allow":["group:g"]}',
              b'{"op":"add_member","org":"bulk","group":"g","principal":"user:u","version":"1"}']
    lines = [b"\xef\xbb\xbf" + prefix + b'"op":"put","version":2}', b"", b"  ", prefix + b'"op":"put","version":1}',
             prefix + b'"op":"put","version":2}', prefix + b'"op":"put","version":2,"title":"other"}',
             prefix + b'"op":"delete","version":9,"title":"x"}', prefix + b'"op":"put","version":9,"body":"\xff"}',
             prefix + b'"op":"put","version":9,"body":"' + b"x" * (8 * MEBIBYTE + 1) + b'"}', *grants,
             b'{"org":"bulk","id":"e","op":"put","version":1}', prefix + b'"op":"unknown","version":1}',
             b'{"org":"bulk","id":"f","op":"put","version":1}', b'{"org":"bulk-2","id":"d","op":"put","version":1}', b"{",
             b'{"org":"bulk-2","id":"e","op":"put","version":1}', b'{"org":"bulk-2","id":"d","op":"delete","version":2}']
    items = session.expect_response("POST", "/v1/bulk", b"\r\n".join(lines), errors=True).get("items", [])
    session.expect_equal("bulk items", [(item["line"], item["status"], item.get("result") or item["code"]) for item in items], [
        (1, 200, "applied"), (4, 200, "superseded"), (5, 200, "duplicate"), (6, 409, "version_conflict"), (7, 400, "invalid_request"),
        (8, 400, "invalid_request"), (9, 413, "too_large"), (10, 424, "withheld"), (11, 424, "withheld"), (12, 200, "applied"),
        (13, 400, "invalid_request"), (14, 424, "withheld"), (15, 200, "applied"), (16, 400, "invalid_request"), (17, 424, "withheld"),
        (18, 200, "applied")])
    session.expect_response("GET", "/v1/orgs/bulk/documents/d", version=2)
    # The grants follow a failed put, so they are sent again with its correction.
    session.expect_response("GET", "/v1/orgs/bulk/documents/d?user=u", None, 404)
    session.expect_response("POST", "/v1/bulk", b"\n".join([prefix + b'"op":"put","version":9}', *grants]), errors=False)
    session.expect_response("GET", "/v1/orgs/bulk/documents/d?user=u", version=9)
    session.expect_response("POST", "/v1/bulk", b"\n", errors=False, items=[])


def check_repair(session: Session) -> None:
    """A delete between the steps wins against the completion, and the mistake cannot be repeated."""
    expect, org_path = session.expect_response, "/v1/orgs/stuck"
    path, put = f"{org_path}/documents/d", {"op": "put", "org": "stuck", "id": "d", "version": 8}
    session.put_document("stuck", "d", "word", version=900)
    expect("POST", f"{org_path}/repair", {"stuck_version": 900, "write": put}, 400)
    begun = expect("POST", f"{org_path}/repairs", {"register": "content", "id": "d", "stuck_version": 900, "min_stuck_version": 900, "if_epoch": 0}, epoch=1)
    expect("PUT", path, {"version": 7, "body": "word"}, result="applied", closed=True)
    session.expect_hits("stuck", "word", "")
    expect("GET", f"{org_path}/register?register=content&id=d", closed=True, repair_token=begun["repair_token"], fenced_versions=[900])
    expect("DELETE", f"{path}?version=9")
    expect("POST", f"{org_path}/repairs/complete", {"repair_token": begun["repair_token"], "write": put}, result="superseded", version=9)
    expect("PUT", path, {"version": 900, "body": "word"}, 409, code="version_fenced")
    expect("GET", path, None, 404)
    expect("GET", f"{org_path}/repairs", repairs=[])


def read_feed(session: Session, org: str) -> list[Json]:
    changes: list[Json] = []
    page: Json = {"next": "", "caught_up": False}
    while not page["caught_up"]:
        page = session.expect_response("GET", f"/v1/changes?org={org}&limit=2&after={page['next']}")
        changes += page["changes"]
    return changes


def check_feed_replay(session: Session) -> None:
    """Replays organizations into empty ones, and compares documents, tombstones and permissions."""
    for org in ("split", "acl"):
        changes = read_feed(session, org)
        session.expect_equal("feed filtered by org", {change["org"] for change in changes}, {org})
        copies = [change | {"org": f"{org}-copy"} for change in changes]
        items = session.expect_response("POST", "/v1/bulk", "\n".join(map(json.dumps, copies)).encode())["items"]
        session.expect_equal("statuses of lines with a position", {item["status"] for item in items}, {400})
        replay = "\n".join(json.dumps({name: value for name, value in copy.items() if name != "position"}) for copy in copies)
        session.expect_response("POST", "/v1/bulk", replay.encode(), errors=False)
        session.expect_equal("replayed registers", *(
            sorted(json.dumps(change | {"org": "", "position": ""}, sort_keys=True) for change in read_feed(session, name))
            for name in (f"{org}-copy", org)))
    session.expect_hits("acl-copy", "word", "all denied")


CHECKS = [check_authentication, check_registers, check_permissions, check_identifiers, check_bad_input, check_limits,
          check_bulk, check_repair, check_feed_replay]
