"""As late_volume_loses_last_intact_text, but the node with the intact text is killed, so that its store is not flushed. The peers know of the damage.

With --control, the node stops with SIGTERM instead.
"""
import os
import secrets
import shutil
import signal
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from unreadable_text_keeps_replica_lagging import flip_bit

DOCUMENT_PATH = "/v1/orgs/acme/documents/old?user=ann"


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        word = secrets.token_hex(12)
        for batch in range(5):  # Their replay takes longer than the removal of the replica.
            cluster.write_bulk([{"op": "put", "org": "shop", "id": f"log-{batch}-{number}", "version": 1, "body": secrets.token_hex(100)} for number in range(4000)])
        cluster.put_document("old", 1, f"ticket {word}")
        time.sleep(float(os.environ.get("TEXT_AGE_SECONDS", 3)))
        holder = cluster.nodes[2]
        data_directory = holder.get_flag("--data-dir")
        holder.stop_process(signal.SIGTERM if is_control else signal.SIGKILL)
        for node in cluster.nodes[:2]:
            flip_bit(node.get_flag("--data-dir"), word.encode())
        os.rename(data_directory, data_directory + ".volume")
        holder.start_process()
        time.sleep(8)
        assert cluster.send_request("GET", DOCUMENT_PATH, timeout_seconds=2)[0] != 200
        assert all("no other replica has supplied" in open(node.log_path).read() for node in cluster.nodes[:2])
        holder.stop_process(signal.SIGTERM)
        shutil.rmtree(data_directory)
        os.rename(data_directory + ".volume", data_directory)
        holder.start_process()
        is_readable = poll_until(lambda: word in str(cluster.send_request("GET", DOCUMENT_PATH, timeout_seconds=2)[1]), 10)
        log_event("".join(line[:200].rstrip() + "\n" for line in open(holder.log_path) if "identity" in line or "removing" in line or "sent texts" in line))
        return {"is_readable": True}, {"is_readable": is_readable}


if __name__ == "__main__":
    run_case(run_scenario)
