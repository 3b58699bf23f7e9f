"""The data of a restore that was never activated must not be served, also after `recover`.

An old backup, in which ann may still read a document, is restored and canceled while the survivor is down.
The target is upgraded from 5489277e. With --control, that upgrade is finalized.
"""
import os
import tempfile
import time

from local_cluster import log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster

PREVIOUS_BINARY = os.environ["GENSWITCH_5489277E_BINARY"]


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1", binary=PREVIOUS_BINARY) as source, \
            start_cluster("--routers", "1", "--partitions", "2", binary=PREVIOUS_BINARY) as target:
        upgrade_cluster(target)
        if is_control:
            assert target.run_command("upgrade", "finalize")[0] == 0
        url, survivor, lost_nodes = f"file://{directory}/repository", target.nodes[0], target.nodes[1:]
        source.put_document("salaries", 1, "ticket", allow=["user:ann"])
        assert source.run_command("backup", "create", url)[0] == 0
        source.require_success("PUT", "/v1/orgs/acme/documents/salaries/acl", {"version": 2, "allow": []})
        assert source.run_command("backup", "create", url)[0] == 0
        assert target.run_command("restore", url, "--org", "acme", "--backup", "1")[0] == 0
        assert target.summarize_search() == (503, "restoring")
        assert target.wait_until_healthy()
        time.sleep(1)
        survivor.stop_process()
        assert target.run_command("restore", "cancel", "--org", "acme")[0] == 0
        time.sleep(1)
        for node in lost_nodes:
            node.stop_process()
        survivor.start_process()
        time.sleep(2)
        assert target.recover_without(*lost_nodes)[0] == 0
        time.sleep(1)
        log_event(target.run_command("restore", "status")[1])
        log_event("search of ann:", target.summarize_search())
        status, _ = target.send_request("GET", "/v1/orgs/acme/documents/salaries?user=ann")
        assert status in (200, 404, 503)
        return "ann reads the document: False", f"ann reads the document: {status == 200}"


if __name__ == "__main__":
    run_case(run_scenario)
