"""A repair made under 0.1.0 must not discard a narrowed ACL that the importing cluster acknowledged before its upgrade,
or one that another cluster wrote before the repair.

--control writes both directly, after the upgrade.
"""
import os
import signal

from local_cluster import log_event, run_case, start_cluster

STUCK_VERSION = 1767225600000
FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[str, str]:
    old_binary = os.environ["GENSWITCH_OLD_BINARY"]
    with start_cluster(*FLAGS, binary=old_binary) as source, start_cluster(*FLAGS, binary=old_binary) as target, start_cluster(*FLAGS) as other:
        acls = [{"op": "set_acl", "org": "acme", "id": document_id, "allow": ["everyone"]} for document_id in ("upgraded", "replayed")]
        narrowed = [acl | {"version": 9, "allow": ["user:bob"]} for acl in acls]
        other.write_bulk(narrowed[1:])
        for acl in acls:
            source.put_document(acl["id"], 1, "ticket")
            source.write_bulk([acl | {"version": STUCK_VERSION}])
            source.require_success("POST", "/v1/orgs/acme/repair", {"stuck_version": STUCK_VERSION, "write": acl | {"version": 8}})
        if not is_control:
            target.write_bulk(narrowed[:1])
        processes = target.nodes + target.routers
        for process in processes:
            process.send_signal(signal.SIGTERM)
        assert all(process.has_exited(30) for process in processes)
        os.remove(f"{target.directory}/genswitch")
        os.symlink(os.path.abspath(os.environ["GENSWITCH_BINARY"]), f"{target.directory}/genswitch")
        for process in processes:
            process.start_process()
        assert target.wait_until_healthy()
        target.write_bulk(narrowed if is_control else other.require_success("GET", "/v1/changes")["changes"])
        log_event(target.write_bulk(source.require_success("GET", "/v1/changes")["changes"]))
        readable_ids = [acl["id"] for acl in acls if target.send_request("GET", f"/v1/orgs/acme/documents/{acl['id']}?user=ann")[0] == 200]
        return "ann reads []", f"ann reads {readable_ids}"


if __name__ == "__main__":
    run_case(run_scenario)
