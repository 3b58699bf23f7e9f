"""After `recover`, a partition that has missed a promotion must have a listed restore, with which the operator can open it.

The restore of an organization is running during the recovery. With --control, it has been canceled before.
"""
import tempfile
import time

from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as source, \
            start_cluster("--routers", "1", "--partitions", "1") as target:
        url, survivor, lost_nodes = f"file://{directory}/search", target.nodes[0], target.nodes[1:]
        source.put_document("t-1", 1, "ticket")
        assert source.run_command("backup", "create", url)[0] == 0
        assert target.run_command("restore", url, "--follow")[0] == 0
        time.sleep(1)
        survivor.stop_process()
        assert target.run_command("restore", "activate")[0] == 0
        assert target.run_command("restore", url, "--org", "acme", "--as", "copy")[0] == 0
        if is_control:
            assert target.run_command("restore", "cancel", "--org", "copy")[0] == 0
        time.sleep(1)
        for node in lost_nodes:
            node.stop_process()
        survivor.start_process()
        time.sleep(2)
        exit_code, output = target.recover_without(*lost_nodes)
        log_event("recover:", exit_code)
        assert exit_code == 0
        for arguments in ["status"], ["cancel", "--org", "copy"], ["activate"], ["status"]:
            time.sleep(2)
            log_event("restore", *arguments, *target.run_command("restore", *arguments, "--timeout", "20s"))
        status = target.send_request("GET", "/v1/orgs/acme/documents/t-1")[0]
        if status != 200:
            log_event("restore cancel:", *target.run_command("restore", "cancel", "--timeout", "20s"))
            log_event("a repeated recover:", target.recover_without(*lost_nodes)[0])
            log_event("restore status:", *target.run_command("restore", "status"))
        return 200, status


if __name__ == "__main__":
    run_case(run_scenario)
