"""strip_html must not index <p i18n> after a paragraph without an end tag.

--control closes that paragraph.
"""
from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("d", 1, "<p>Welcome" + ("</p>" if is_control else "") + " <p i18n>Billing</p>")
        cluster.build_generation("g2", {"analyzer": {"tokenizer": "simple", "strip_html": True}})
        response = cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "i18n", "user": "ann", "generation": "g2"})
        assert not response["stale"], response
        return "hit_count=0", f"hit_count={len(response['hits'])}"


if __name__ == "__main__":
    run_case(run_scenario)
