"""Release 0.1.0 has repaired a mistake, and then deleted the document. After a restore of its backups, a repetition of the mistake must not revive it.

With --control, this release repairs and deletes the document after a restore of the full backup alone.
"""
from local_cluster import run_case, start_cluster

STUCK_VERSION = 1767225600000
DOCUMENT_PATH = "/v1/orgs/acme/documents/t-1"
FULL_BACKUP = """\
{"genswitch_backup":1}
{"op":"put","org":"acme","id":"t-1","version":1767225600000,"title":"","body":"ticket","attributes":{},"position":"18f9109adb62d97400000001"}
{"genswitch_backup_end":1,"xxh3":"46ab896125e8be84","position":"18f9109adb62d974ffffffff"}
"""
INCREMENT = """\
{"genswitch_backup":1,"after":"18f9109adb62d974ffffffff"}
{"op":"reset_content","org":"acme","id":"t-1","version":1,"position":"18f9109adde4b28900000001"}
{"op":"delete","org":"acme","id":"t-1","version":9,"position":"18f9109ade20faac00000001"}
{"genswitch_backup_end":2,"xxh3":"25c44fbd927caf5f","position":"18f9109ade20faacffffffff"}
"""


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        exit_code, output = cluster.run_command("restore", "-", "--activate", input=FULL_BACKUP if is_control else FULL_BACKUP + INCREMENT)
        assert exit_code == 0, output
        if is_control:
            begun = cluster.require_success("POST", "/v1/orgs/acme/repairs", {"register": "content", "id": "t-1", "stuck_version": STUCK_VERSION, "if_epoch": 0})
            cluster.require_success("POST", "/v1/orgs/acme/repairs/complete", {"repair_token": begun["repair_token"], "write": {"op": "delete", "id": "t-1", "version": 9}})
        assert cluster.send_request("GET", DOCUMENT_PATH)[0] == 404
        status, response = cluster.send_request("PUT", DOCUMENT_PATH, {"version": STUCK_VERSION, "body": "ticket"})
        assert status in (200, 409), (status, response)
        return "status=404", f"status={cluster.send_request('GET', DOCUMENT_PATH)[0]}"


if __name__ == "__main__":
    run_case(run_scenario)
