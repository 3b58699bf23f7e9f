"""Copying a hit's title to an attribute, in order to sort by it, must not remove the document's title.

--control also passes --field title=title, which docs/import.md states as the default.
"""
import json
from pathlib import Path

from local_cluster import run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[tuple[int, str], tuple[int, str]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        Path(cluster.directory, "hits.ndjson").write_text(json.dumps({"_id": "17", "_source": {"title": "VPN token", "body": "Reset it."}}))
        flags = ["--field", "title=attributes.sort_title"] + (["--field", "title=title"] if is_control else [])
        exit_code, output = cluster.run_command("import", "hits.ndjson", "--org", "acme", "--allow", "everyone", *flags, timeout=90)
        print(output, "\nsearch for VPN:", cluster.summarize_search("VPN"))
        return (0, "VPN token"), (exit_code, cluster.require_success("GET", "/v1/orgs/acme/documents/17")["title"])


if __name__ == "__main__":
    run_case(run_scenario)
