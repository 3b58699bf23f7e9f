"""Conformance of the query language, filters, cursors and analysis."""

import math

from conformance import PUBLIC_ACL, Session
from http_client import Json
from reference_search import Query
from workload import make_content


def check_query_language(session: Session) -> None:
    session.put_document("query", "a", "Reset the VPN token", title="android <b>phone</b>")
    session.put_document("query", "b", "token vpn e-mail résumé", title="reset")
    session.put_document("query", "c", "mail printer e")
    for query, operator, expected_ids in [
            ("reset vpn", "and", "a b"), ("vpn printer", "and", ""), ("android printer", "or", "a c"),
            ('"vpn token"', "and", "a"), ('"vpn token" printer', "or", "a"), ('"vpn token" printer', "and", ""),
            ('"reset token"', "and", ""), ("vpn -android", "and", "b"), ("mail -e-mail", "and", "c"),
            ("e-mail", "and", "b"), ("android.printer", "or", "a c"), ("-vpn", "or", ""), ("vpn -vpn", "or", ""),
            ('vpn -"vpn token"', "and", "b"), ("", "and", ""), ('"', "and", ""), ('"" - * ( \\ \x00', "or", ""),
            ('"vpn token', "or", "a"), ('vpn "" - ???', "and", "a b"), ('"vpn token" "token vpn"', "or", ""),
            ("RÉSUMÉ", "and", "b"), ("e-mail", "or", "b c"), ("«vpn token»", "or", "a"), ("android OR printer", "and", "a c"),
            ("vpn android OR printer", "and", "a"), ('"token vpn" OR printer', "and", "b c"), ("android or printer", "and", ""),
            ("OR printer", "and", ""), ("vpn --android", "and", "a"), ("vpn -1", "and", ""), ("title:reset", "and", "b"),
            ("vpn -title:reset", "and", "a"), ('title:"vpn token"', "and", ""), ("*", "and", "a b c")]:
        session.expect_hits("query", query, expected_ids, operator=operator)
    session.expect_hits("never-written", "vpn", "")
    hit = session.search_documents("query", "résumé")["hits"][0]
    session.expect_equal("highlights", [hit["snippet"].encode()[start:end] for start, end in hit["highlights"]], ["résumé".encode()])
    hit = session.search_documents("query", "android", snippets=False)["hits"][0]
    session.expect_equal("title without a snippet", (hit["title"], hit.get("snippet")), ("android <b>phone</b>", None))
    for fields in [{"query": None}, {"user": None}, {"user": ""}, {"limit": 0}, {"limit": 1001}, {"limit": "1"},
                   {"operator": "xor"}, {"other": 1}, {"cursor": "garbage"}, {"filter": []}, {"filter": {"a": {"ne": 1}}},
                   {"filter": {"a": {"gt": True}}}, {"filter": {"a": [[1]]}}, {"snippets": 1}]:
        session.expect_response("POST", "/v1/orgs/query/search", {"query": "vpn", "user": "u"} | fields, 400)


def check_filters(session: Session) -> None:
    values = {"big": 2**63 + 1, "next": 2**63 + 2, "one": 1, "text": "1", "true": True, "null": None, "list": [-5, 10, "é"],
              "half": -0.5, "empty": []}
    for document_id, value in values.items():
        session.put_document("filter", document_id, "word", attributes={"v": value})
    session.put_document("filter", "absent", "word")
    for condition, expected_ids in [
            (2**63 + 1, "big"), ({"gt": 2**63 + 1}, "next"), (1.0, "one"), ("1", "text"), (True, "true"), ([], ""),
            ([1, 10], "one list"), ({"gt": 0, "lt": 5}, "one"), ({"lte": -0.5}, "half list"), ({"gt": "z"}, "list"),
            ({"gte": 1, "lte": 1}, "one"), ({"gt": 5, "lt": 1}, ""), ([None], "null"), ({"gt": 0, "gte": 2, "lt": 11}, "list")]:
        session.expect_hits("filter", "word", expected_ids, filter={"v": condition})
        session.expect_hits("filter", "", expected_ids, filter={"v": condition})
    session.expect_response("GET", "/v1/orgs/filter/documents/big", attributes={"v": 2**63 + 1})


def load_scored_documents(session: Session, org: str) -> dict[str, Json]:
    documents = {f"d{index}": make_content("paged", f"d{index % 50}", 1) for index in range(70)}  # 20 pairs tie.
    for document_id, content in documents.items():
        session.put_document(org, document_id, **content)
    return documents


def read_remaining_pages(session: Session, org: str, request: Json, page: Json) -> list[Json]:
    hits, generation = list(page["hits"]), page["generation"]
    while page.get("next_cursor") and len(hits) < 10_000:
        page = session.search_documents(org, **request, cursor=page["next_cursor"])
        session.expect_equal("generation of a later page", page.get("generation"), generation)
        hits += page["hits"]
    return hits


def expect_ranking(session: Session, hits: list[Json], scores: dict[str, float]) -> None:
    session.expect_equal("IDs of all pages", sorted(hit["id"] for hit in hits), sorted(scores))
    session.expect_equal("order of all pages", hits, sorted(hits, key=lambda hit: (-hit["score"], hit["id"])))
    session.expect_equal("hits with a wrong score", [hit for hit in hits if not math.isclose(
        hit["score"], scores.get(hit["id"], -1), rel_tol=1e-4)], [])


def compute_scores(session: Session, org: str, generation: str, request: Json, documents: dict[str, Json]) -> dict[str, float]:
    """Scores with the statistics that generation reports now, which must be those of documents."""
    query = Query(generation, request)
    return score_profiled_page(session, query, session.search_documents(org, **request, generation=generation, profile=True), documents)


def score_profiled_page(session: Session, query: Query, page: Json, documents: dict[str, Json]) -> dict[str, float]:
    statistics = page["profile"]["statistics"]
    session.expect_equal(f"the documents have the statistics {statistics}", query.accepts_statistics(statistics, documents), True)
    return query.compute_scores(documents, statistics)


def check_cursors(session: Session) -> None:
    """Changes the statistics, the permissions and the partitioning after the first page."""
    request: Json = {"query": "vpn token printer", "operator": "or", "limit": 3}
    for org in ("paged", "split-paged"):
        scores = compute_scores(session, org, "g1", request, load_scored_documents(session, org))
        session.expect_equal("default limit", len(session.search_documents(org, "vpn")["hits"]), 10)
        page = session.search_documents(org, **request)
        revoked_id, deleted_id = sorted(scores, key=scores.__getitem__)[:2]
        session.expect_response("PUT", f"/v1/orgs/{org}/documents/{revoked_id}/acl", PUBLIC_ACL | {"version": 2, "deny": ["user:u"]})
        session.expect_response("DELETE", f"/v1/orgs/{org}/documents/{deleted_id}?version=2")
        del scores[revoked_id], scores[deleted_id]
        for index in range(5):
            session.put_document(org, f"hidden{index}", "vpn", acl=None)
        session.expect_response("POST", f"/v1/orgs/{org}/split", {"partitions": 4}, partitions=4)
        session.expect_response("POST", f"/v1/orgs/{org}/split", {"partitions": 2}, partitions=4)
        expect_ranking(session, read_remaining_pages(session, org, request, page), scores)
        session.expect_response("POST", f"/v1/orgs/{org}/search", {"query": "key", "user": "u", "cursor": page["next_cursor"]}, 400)
    for count in (0, 1025, None):
        session.expect_response("POST", "/v1/orgs/paged/split", {"partitions": count}, 400)


def analyze_text(session: Session, text: str, analyzer: Json, chunker: Json | None = None) -> Json:
    return session.expect_response("POST", "/v1/analyze", {"scheme": {"analyzer": analyzer, "chunker": chunker}, "text": text})


def check_analysis(session: Session) -> None:
    for tokenizer, filters, text, expected_terms in [
            ("simple", "", "Don't use a_b, v3.14", "Don t use a b v3 14"),
            ("whitespace", "", "Don't use\u2003a_b, v3.14", "Don't use a_b, v3.14"),
            ("unicode", "", "Don't use a_b, v3.14 😀", "Don't use a_b v3.14"), ("simple", "", "é" * 200, "é" * 127),
            ("simple", "lowercase", "ÉCOLE ς", "école σ"), ("simple", "fold_accents", "Straße Łódź Ａ１ й ё", "Strasse Lodz A1 й е"),
            ("whitespace", "split_identifiers", "HTTPServer utf8mb4 a.b_c don't 10.0.0.1 URLs",
             "HTTP Server utf 8 mb 4 a b c don't 10.0.0.1 URLs"),
            ("unicode", "cjk_bigrams", "東京都 京", "東京 京都 京"), ("simple", "stem_english", "resetting", "reset"),
            ("simple", "stem_german", "katzen", "katz"), ("simple", "stop_english lowercase", "The the", "the")]:
        tokens = analyze_text(session, text, {"tokenizer": tokenizer, "filters": filters.split()})["tokens"]
        session.expect_equal(f"terms of {text!r:.60}", [token["term"] for token in tokens], expected_terms.split())
    session.expect_equal("offsets and position gaps", analyze_text(session, "é of the art", {
        "tokenizer": "simple", "filters": ["stop_english"]})["tokens"], [
        {"term": "é", "start": 0, "end": 2, "position": 0}, {"term": "art", "start": 10, "end": 13, "position": 3}])
    window = {"type": "window", "size": 4, "overlap": 1}
    for chunker, text, expected_chunks in [
            (window, "a " * 7, [(0, 4), (3, 7)]), (window, "a " * 8, [(0, 4), (3, 7), (6, 8)]), (window, "...", []),
            ({"type": "document"}, "a b", [(0, 2)]), ({"type": "paragraph"}, "a\nb\r\n \r\n...\n\nc", [(0, 2), (2, 3)])]:
        chunks = analyze_text(session, text, {"tokenizer": "simple"}, chunker)["chunks"]
        session.expect_equal(f"chunks of {text!r}", [(chunk["start_token"], chunk["end_token"]) for chunk in chunks], expected_chunks)
    for fields in [{"analyzer": {}}, {"analyzer": {"tokenizer": "simple", "filters": ["stem_unknown"]}}, {"other": 1},
                   {"analyzer": {"tokenizer": "simple", "filters": ["lowercase"] * 17}}, {"chunker": window | {"overlap": 4}},
                   {"chunker": window | {"size": 0}}, {"chunker": {"type": "document", "size": 4}},
                   {"scorer": {"type": "bm25", "b": 1.1}}, {"scorer": {"type": "tfidf", "k1": 1}},
                   {"scorer": {"type": "bm25", "title_boost": -1}}]:
        session.expect_response("POST", "/v1/analyze", {"scheme": {"analyzer": {"tokenizer": "simple"}} | fields, "text": "a"}, 400)


def check_prefix_queries(session: Session) -> None:
    session.put_document("prefix", "a", "printer")
    session.put_document("prefix", "b", "sprint")
    session.put_document("prefix", "c", "prints printer printer jam", title="prints")
    for query, expected_ids in [("PRIN*", "a c"), ("title:prin*", "c"), ('"prin*"', ""), ("printer-ja*", "c"), ("prints-ja*", ""),
                                ("printer -ja*", "a")]:
        session.expect_hits("prefix", query, expected_ids)
    # In c, the completion "prints" scores 1 in the title and sqrt(1/4) in the body, which is more than "printer" does.
    expect_ranking(session, session.search_documents("prefix", "prin*")["hits"], {"a": 1, "c": 1.5})


def check_html_stripping(session: Session) -> None:
    result = analyze_text(session, "<p class=x>a &amp; b</p><script>c</script>", {"tokenizer": "simple", "strip_html": True})
    session.expect_equal("visible terms", [token["term"] for token in result.get("tokens", [])], ["a", "b"])


CHECKS = [check_query_language, check_filters, check_cursors, check_analysis, check_prefix_queries, check_html_stripping]
