"""After all disks are restored across a reboot, `export --after` must refuse a position of the lost history.

With --control, the machines do not reboot, so the nodes detect their old disks and need `recover`.
"""
import json

from local_cluster import log_event, poll_until, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[str, str]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        cluster.put_document("t-1", 1, "ticket")
        for node in cluster.nodes:
            node.save_disk()
            assert cluster.wait_until_healthy()
        cluster.put_document("t-2", 1, "ticket")
        exit_code, output = cluster.run_command("export", "--json", "full.ndjson")
        assert exit_code == 0, output
        position = json.loads(output[output.index("{"):output.rindex("}") + 1])["position"]
        for process in cluster.routers + cluster.nodes:
            process.stop_process()
        for node in cluster.nodes:
            node.restore_disk()
            if not is_control:
                node.remove_mark()
        for process in cluster.nodes + cluster.routers:
            process.start_process()
        if is_control:
            flags = ("--join", cluster.nodes[0].get_flag("--join"), "--credentials", f"{cluster.directory}/credentials", "--accept-data-loss")
            assert poll_until(lambda: cluster.run_command("recover", *flags)[0] == 0, 60)
        assert poll_until(lambda: cluster.send_request("GET", "/v1/orgs/acme/documents/t-2")[0] == 404, 60)
        log_event("before a write:", cluster.run_command("export", "--after", position, "first.ndjson"))
        cluster.put_document("t-3", 1, "ticket")
        exit_code, output = cluster.run_command("export", "--after", position, "second.ndjson")
        log_event("after a write:", (exit_code, output))
        return "refused", "refused" if exit_code else "accepted"


if __name__ == "__main__":
    run_case(run_scenario)
