"""After `recover`, `restore activate` must open a split organization whose memberships' partition has every line of the restore.

The survivor of that copyset stops before the standby loads a backup without lines. With --control, it stops after that, and misses only the activation.
"""
import tempfile
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from split_restore_support import DOCUMENT_COUNT, count_readable_documents, list_copysets, recover_from_survivor


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as primary, \
            start_cluster("--nodes", "6", "--routers", "1", "--partitions", "1", "--split-org", "acme=4") as standby:
        url, acl = f"file://{directory}/search", {"version": 1, "allow": ["everyone"], "deny": ["group:contractors"]}
        primary.write_bulk([{"op": "put", "org": "acme", "id": f"t-{number}", "version": 1, "body": "ticket", "acl": acl} for number in range(DOCUMENT_COUNT)])
        primary.require_success("PUT", "/v1/orgs/acme/groups/contractors/members/user:eve?version=1")
        assert primary.run_command("backup", "create", url)[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        survivor, *lost_nodes = list_copysets(standby)[0]
        time.sleep(1)
        if not is_control:
            survivor.stop_process()
        assert primary.run_command("backup", "create", url)[0] == 0
        assert poll_until(lambda: "backup 2 of" in standby.run_command("restore", "status")[1], 20)
        time.sleep(1)
        survivor.stop_process()
        assert standby.run_command("restore", "activate")[0] == 0
        time.sleep(2)  # The cluster map with the activation reaches every running node.
        recover_from_survivor(standby, survivor, lost_nodes)
        exit_code, output = standby.run_command("restore", "activate")
        log_event("restore activate:", exit_code, output)
        if exit_code != 0:
            log_event("restore cancel:", standby.run_command("restore", "cancel"))
            log_event("export:", standby.run_command("export", "acme.ndjson", "--org", "acme", "--timeout", "3s"))
            log_event("backup create:", standby.run_command("backup", "create", f"file://{directory}/promoted", "--timeout", "3s"))
            log_event("repeated restore:", standby.run_command("restore", url, "--activate", "--timeout", "3s"))
        poll_until(lambda: count_readable_documents(standby, "ann") == DOCUMENT_COUNT, 30)
        return {"ann": DOCUMENT_COUNT, "eve": 0}, {user: count_readable_documents(standby, user) for user in ("ann", "eve")}


if __name__ == "__main__":
    run_case(run_scenario)
