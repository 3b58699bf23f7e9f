"""A --field whose path ends with a period must select that member of a hit, as in 5489277e, and an ignored one must stay out of the document.

With --control, the names have no period.
"""
import json
from pathlib import Path

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    number_name, title_name, ignored_name = ("Ticket No", "Descr", "body2") if is_control else ("Ticket No.", "Descr.", "body.")
    hit = {"_id": "t-17", "_source": {"body": "A ticket", number_name: "17", title_name: "Printer", ignored_name: "An internal note"}}
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        Path(cluster.directory, "hits.ndjson").write_text(json.dumps(hit) + "\n")
        exit_code, output = cluster.run_command("import", "hits.ndjson", "--org", "acme", "--allow", "everyone", "--field", f"{number_name}=attributes.number",
                                                "--field", f"{title_name}=title", "--field", f"{ignored_name}=-", timeout=60)
        log_event(f"{exit_code=}", output)
        assert exit_code == 0
        document = cluster.require_success("GET", "/v1/orgs/acme/documents/t-17?user=ann")
        return ("Printer", "A ticket", {"number": "17"}), (document["title"], document["body"], document["attributes"])


if __name__ == "__main__":
    run_case(run_scenario)
