"""A stored lost_version must end once a higher version of the lost write is written, or the register is repaired.

Document "updated" loses attribute update 5, and then gets attribute update 6. Document "repaired" loses put 5, and then imports another repair.
With --control, the new backup also has a put of version 7 for each, which removes the reports.
"""
import json
from typing import Any

from local_cluster import Cluster, log_event, run_case, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")
DOCUMENT_IDS = ("updated", "repaired")


def build_line(op: str, document_id: str, version: int, **fields: Any) -> dict[str, Any]:
    return {"op": op, "org": "acme", "id": document_id, "version": version} | fields


def repair_mistake(cluster: Cluster, document_id: str, stuck_version: int, version: int) -> None:
    cluster.write_bulk([build_line("put", document_id, mistaken_version, body=f"mistake {stuck_version}") for mistaken_version in (4, stuck_version)])
    cluster.require_success("POST", "/v1/orgs/acme/repair", {
        "stuck_version": stuck_version, "min_stuck_version": 4, "write": build_line("put", document_id, version, body="text")})


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*FLAGS) as primary, start_cluster(*FLAGS) as standby, start_cluster(*FLAGS) as restored:
        for document_id in DOCUMENT_IDS:
            for cluster in (primary, standby):
                cluster.put_document(document_id, 1, "text")
            repair_mistake(primary, document_id, 1000, 2)
        assert primary.run_command("export", "backup.ndjson")[0] == 0
        backup_path = f"{primary.directory}/backup.ndjson"
        changes = primary.require_success("GET", "/v1/changes?after=")["changes"]
        standby.write_bulk([build_line("set_attributes", "updated", 5, attributes={"status": "open"}), build_line("put", "repaired", 5, body="mistake")])
        assert restored.import_backup(standby) == 0
        exit_code, output = restored.run_command("import", backup_path)
        assert exit_code == 5, (exit_code, output)

        restored.write_bulk([build_line("set_attributes", "updated", 6, attributes={"status": "closed"})])
        repair_mistake(primary, "repaired", 2000, 3)
        if is_control:
            primary.write_bulk([build_line("put", document_id, 7, body="text", attributes={"status": "closed"}) for document_id in DOCUMENT_IDS])
        new_backup_exit_code = restored.import_backup(primary)
        items = restored.require_success("POST", "/v1/bulk", "\n".join(map(json.dumps, changes)).encode())["items"]
        lost_versions = {change["id"]: item["lost_version"] for change, item in zip(changes, items) if "lost_version" in item}
        for document_id in DOCUMENT_IDS:
            log_event(restored.require_success("GET", f"/v1/orgs/acme/documents/{document_id}"))
        return (0, {}), (new_backup_exit_code, lost_versions)


if __name__ == "__main__":
    run_case(run_scenario)
