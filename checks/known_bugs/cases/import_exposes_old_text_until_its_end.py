"""While a standby imports an increment, a user must not read a text that the user could never read on the primary.

The increment has only the last put of a ticket, which follows the grant. With --control, no put follows the grant.
"""
import json
import pathlib

from local_cluster import log_event, run_case, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster(*FLAGS) as primary, start_cluster(*FLAGS) as standby:
        primary.put_document("t-1", 1, "password", allow=["group:agents"])
        exit_code, output = primary.run_command("export", "full.ndjson", "--json")
        assert exit_code == 0 and standby.run_command("import", f"{primary.directory}/full.ndjson")[0] == 0, output
        primary.require_success("PUT", "/v1/orgs/acme/documents/t-1", {"version": 2, "body": "redacted"})
        primary.require_success("PUT", "/v1/orgs/acme/groups/agents/members/user:eve?version=1")
        if not is_control:
            primary.require_success("PUT", "/v1/orgs/acme/documents/t-1", {"version": 3, "body": "closed"})
        assert primary.run_command("export", "increment.ndjson", "--after", json.loads(output[output.index("{"):])["position"])[0] == 0
        increment = pathlib.Path(primary.directory, "increment.ndjson").read_text()
        # The pipe breaks after the grant.
        log_event(*standby.run_command("import", "-", input=increment[:increment.index("\n", increment.index("add_member")) + 1]))
        status, response = standby.send_request("GET", "/v1/orgs/acme/documents/t-1?user=eve")
        assert status in (200, 404), (status, response)
        return "reads_password=False", f"reads_password={response.get('body') == 'password'}"


if __name__ == "__main__":
    run_case(run_scenario)
