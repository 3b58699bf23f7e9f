"""With typos, `title:form` must rank the title "form" above the title "from", also if the body of the latter has "form".

With --control, that body has another word.
"""
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    texts = {"exact": ("form", "printer"), "corrected": ("from", "toner" if is_control else "form")} | {f"other-{index}": ("from", "paper") for index in range(20)}
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.write_bulk([{"op": "put", "org": "acme", "id": document_id, "version": 1, "title": title, "body": body, "acl": {"version": 1, "allow": ["everyone"]}}
                            for document_id, (title, body) in texts.items()])
        cluster.build_generation("g2", {"analyzer": {"tokenizer": "simple", "filters": ["lowercase"]}, "scorer": {"type": "bm25", "title_boost": 0.1}})
        cluster.require_success("POST", "/v1/generations/g2/cutover", {})
        response = cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "title:form", "user": "ann", "typos": "auto", "limit": 100})
        log_event([(hit["id"], hit["score"]) for hit in response["hits"][:3]])
        assert len(response["hits"]) == len(texts), response
        return "exact", response["hits"][0]["id"]


if __name__ == "__main__":
    run_case(run_scenario)
