"""One client edits a ticket of 1.9 MB continually, under the preset technical. Some answer must show it every 5 s.

With --control, the ticket has 2.3 MB, for which the node paces the writer.
"""
import concurrent.futures
import itertools
import os
import time

from local_cluster import Cluster, log_event, run_case, start_cluster

DURATION_SECONDS, MAX_VISIBILITY_SECONDS = 20, 5


def edit_ticket(cluster: Cluster, body: str) -> list[tuple[int, float]]:
    """Return the version and the acknowledgment time of each edit."""
    edits, deadline = [], time.monotonic() + DURATION_SECONDS
    for version in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count(2)):
        cluster.require_success("PUT", "/v1/orgs/acme/documents/incident", {"version": version, "body": f"{body} {version}"})
        edits.append((version, time.monotonic()))
    return edits


def run_scenario(is_control: bool) -> tuple[object, object]:
    os.environ.setdefault("GOMAXPROCS", "4")
    body = "ticket " + " ".join(f"req-{index * 2654435761 % 2**32:08x}" for index in range(175_000 if is_control else 145_000))
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        cluster.put_document("incident", 1, "ticket")
        editor, answers, shown_version, hit_count = executor.submit(edit_ticket, cluster, body), [], 1, 0
        while not editor.done():
            start_time = time.monotonic()
            hits = cluster.require_success("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "ann", "snippets": False})["hits"]
            shown_version, hit_count = hits[0]["version"] if hits else shown_version, hit_count + len(hits)
            answers.append((start_time, shown_version))
            time.sleep(0.2)
    delay_seconds = max((start_time - edit_time for start_time, shown in answers for version, edit_time in editor.result() if version > shown), default=0)
    log_event(f"{len(editor.result())} edits of {len(body)} bytes; {hit_count} of {len(answers)} answers have the ticket; longest delay {max(delay_seconds, 0):.1f} s")
    return {"is_visible_in_time": True}, {"is_visible_in_time": delay_seconds <= MAX_VISIBILITY_SECONDS}


if __name__ == "__main__":
    run_case(run_scenario)
