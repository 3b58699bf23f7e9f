"""A removal must precede the later puts of its bulk request, also if it has the version of a repaired mistake and the current epoch.

Eve's removal with version 5 was a mistake, and a repair has restored her membership at version 2. The source later does reach version 5,
and sends it with the epoch. The same request then adds a password to the tickets.
--control repairs a mistake with another version.
"""
import json
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from grouped_membership_supersedes_late_removal import PAIR_COUNT, PUT_COUNT, TICKET_IDS, build_membership, build_puts
from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    lines: list[dict[str, Any]] = [build_membership("remove_member", "agents", "eve", 5) | {"epoch": 1}, *build_puts(2, "ticket password")]
    for index in range(PAIR_COUNT):
        lines += [{"op": "set_acl", "org": "acme", "id": f"other-{index}-{number}", "version": 1, "allow": ["group:sales"]} for number in range(4)]
        lines += [build_membership("add_member", "sales", f"u{index}", 1)]
    lines += build_puts(1, "filler " * 60, [f"filler-{index}" for index in range(PUT_COUNT)])
    stuck_version = 1000 if is_control else 5
    with start_cluster("--nodes", "3", "--routers", "1", "--split-org", "acme=4") as cluster, ThreadPoolExecutor() as executor:
        cluster.write_bulk(build_puts(1, "ticket") + [build_membership("remove_member", "agents", "eve", stuck_version)])
        exit_code, output = cluster.run_command("repair", "acme", "--group", "agents", "--principal", "user:eve", "--stuck-version", str(stuck_version),
                                                "--min-stuck-version", str(stuck_version), "--", "echo", '{"op": "add_member", "version": 2}')
        assert exit_code == 0, output
        request = executor.submit(cluster.send_request, "POST", "/v1/bulk", "\n".join(map(json.dumps, lines)).encode(), timeout_seconds=100)
        exposed_ids = set()
        while not request.done():
            for ticket_id in TICKET_IDS:
                status, document = cluster.send_request("GET", f"/v1/orgs/acme/documents/{ticket_id}?user=eve")
                if status == 200 and "password" in document["body"]:
                    exposed_ids.add(ticket_id)
        status, response = request.result()
        log_event(f"bulk: status={status} errors={response.get('errors')}, removal: {response['items'][0]}")
        assert status == 200 and response["items"][0]["result"] == "applied"
        return [], sorted(exposed_ids)


if __name__ == "__main__":
    run_case(run_scenario)
