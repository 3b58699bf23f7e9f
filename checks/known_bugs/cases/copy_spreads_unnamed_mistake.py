"""A restored register is repaired as its 409 suggests. An outdated copy's later backup has an earlier mistake.

The stuck version is plausible, so its line has no `past_writes`. --control names the whole interval in min_stuck_version.
"""
import re
import sys
import traceback

from local_cluster import start_cluster

STUCK_VERSION = 5000


def run_scenario(is_control: bool) -> bool:
    with start_cluster("--partitions", "1") as source, start_cluster("--partitions", "1") as restored, start_cluster("--partitions", "1") as outdated:
        source.put_document("t-1", 20, "ticket")
        old_path = f"{source.directory}/old.ndjson"
        assert source.run_command("export", old_path)[0] == 0
        source.write_bulk([{"op": "put", "org": "acme", "id": "t-1", "version": STUCK_VERSION, "body": "ticket"}])
        assert restored.import_backup(source) == 0
        repair = {"stuck_version": STUCK_VERSION, "write": {"op": "delete", "id": "t-1", "version": 7}}
        [suggestion] = re.findall(r"with min_stuck_version (\d+)", restored.send_request("POST", "/v1/orgs/acme/repair", repair)[1]["detail"])
        restored.require_success("POST", "/v1/orgs/acme/repair", repair | {"min_stuck_version": 7 if is_control else int(suggestion)})
        assert outdated.run_command("import", old_path)[0] == 0
        exit_code = restored.import_backup(outdated)
        status = restored.send_request("GET", "/v1/orgs/acme/documents/t-1?user=ann")[0]
    print(f"expected: GET is 404; actual: GET is {status}, import exited with {exit_code}")
    return status == 404


if __name__ == "__main__":
    try:
        has_passed = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if has_passed else 1)
