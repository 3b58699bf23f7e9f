"""Sixty tickets of 30 KB are edited continuously while `genswitch import` loads their organization, which gets one search a second.

With --control, only four are edited, which one query can index together.
"""
import collections
import concurrent.futures
import json
import os
import random
import sys
import time
import traceback

from local_cluster import start_cluster

EDIT_INTERVAL_SECONDS = 0.25
IMPORTED_DOCUMENT_COUNT = 12_000
MAX_VISIBILITY_SECONDS = 5
SEARCH_INTERVAL_SECONDS = 1
TICKET_BODY = "ticket " + "comment " * 3750


def write_import_file(path):
    generator = random.Random(1)
    words = generator.choices([f"word{rank}" for rank in range(50_000)], [1 / (rank + 1) for rank in range(50_000)], k=500_000)
    words[::4] = [f"req-{generator.getrandbits(32):08x}" for _ in words[::4]]  # Pasted logs have many identifiers.
    with open(path, "w") as output:
        for index in range(IMPORTED_DOCUMENT_COUNT):
            start = generator.randrange(len(words) - 800)
            print(json.dumps({"id": f"article{index}", "body": " ".join(words[start:start + 800]), "allow": ["everyone"]}), file=output)


def edit_ticket(cluster, ticket_id, running_import):
    """Return the (version, acknowledgment time) of each edit, and the count of each status."""
    edits, statuses = [], collections.Counter()
    while not running_import.done():
        version = statuses.total() + 2
        status, _ = cluster.send_request("PUT", f"/v1/orgs/acme/documents/{ticket_id}", {"version": version, "body": f"{TICKET_BODY} {version}"})
        statuses[status] += 1
        if status == 200:
            edits.append((version, time.monotonic()))
        time.sleep(EDIT_INTERVAL_SECONDS)
    return edits, statuses


def run_scenario():
    os.environ.setdefault("GOMAXPROCS", "2")
    ticket_ids = [f"incident{index}" for index in range(4 if "--control" in sys.argv else 60)]
    with start_cluster("--partitions", "1") as cluster, concurrent.futures.ThreadPoolExecutor(len(ticket_ids) + 1) as executor:
        write_import_file(f"{cluster.directory}/articles.ndjson")
        assert cluster.run_command("rebuild", "--scheme", "technical", "--cutover")[0] == 0
        for ticket_id in ticket_ids:
            cluster.put_document(ticket_id, 1, "ticket")
        running_import = executor.submit(cluster.run_command, "import", "articles.ndjson", "--org", "acme")
        editors = {ticket_id: executor.submit(edit_ticket, cluster, ticket_id, running_import) for ticket_id in ticket_ids}
        answers = []  # (start time, version of each hit)
        while not running_import.done():
            start_time, answer = time.monotonic(), cluster.send_request("POST", "/v1/orgs/acme/search", {"query": "ticket", "user": "ann", "limit": 100, "snippets": False})
            if answer[0] == 200:
                answers.append((start_time, {hit["id"]: hit["version"] for hit in answer[1]["hits"]}))
            time.sleep(SEARCH_INTERVAL_SECONDS)
        exit_code, output = running_import.result()
        assert exit_code == 0, output
    delays, all_statuses = [], collections.Counter()
    for ticket_id, editor in editors.items():
        edits, statuses = editor.result()
        all_statuses += statuses
        shown_version, max_delay = 0, 0
        for start_time, hits in answers:
            # The delay is the age of the oldest edit above every version that an answer has shown so far.
            shown_version = max(shown_version, hits.get(ticket_id, 0))
            max_delay = max(max_delay, next((start_time - acknowledged for version, acknowledged in edits if version > shown_version), 0))
        delays.append(round(max_delay, 1))
    print(f"statuses of the edits: {dict(all_statuses)}")
    print(f"longest time in which no answer showed an edit: expected at most {MAX_VISIBILITY_SECONDS} s, actual {delays} s for each ticket")
    return int(max(delays) > MAX_VISIBILITY_SECONDS)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
