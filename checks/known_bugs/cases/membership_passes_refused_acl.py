"""An ordered request edits a ticket, moves its ACL from one group to another, and adds eve to the first. She must not read the ticket.

Needs root: the data directory is a tmpfs with under twice the reserve free, so that bulk puts get 429. With --control, it has space.
"""
import json
import shutil
import subprocess
import urllib.request

from local_cluster import log_event, poll_until, run_case, start_cluster
from tmpfs_disk import enter_mount_namespace, move_to_tmpfs


def run_scenario(is_control: bool) -> tuple[str, str]:
    enter_mount_namespace()
    lines = [{"op": "put", "org": "acme", "id": "t-1", "version": 2, "body": "edited"},
             {"op": "set_acl", "org": "acme", "id": "t-1", "version": 2, "allow": ["group:legal"]},
             {"op": "add_member", "org": "acme", "group": "agents", "principal": "user:eve", "version": 1}]
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster, move_to_tmpfs(cluster, cluster.nodes[0], "size=2g") as directory:
        cluster.put_document("t-1", 1, "ticket", allow=["group:agents"])
        if not is_control:
            subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(directory).used + (400 << 20)}", directory], check=True)
            probe = b'{"op":"put","org":"probe","id":"probe","version":1,"body":"probe"}'
            assert poll_until(lambda: cluster.require_success("POST", "/v1/bulk", probe)["items"][0]["status"] == 429, 30)
        request = urllib.request.Request(f"http://{cluster.routers[0].get_flag('--listen')}/v1/bulk", "\n".join(map(json.dumps, lines)).encode(),
                                         {"Authorization": f"Bearer {cluster.token}", "Genswitch-Ordered": "true"})
        with urllib.request.urlopen(request, timeout=45) as response:
            log_event("statuses:", [item["status"] for item in json.load(response)["items"]])
        return "status=404", f"status={cluster.send_request('GET', '/v1/orgs/acme/documents/t-1?user=eve')[0]}"


if __name__ == "__main__":
    run_case(run_scenario)
