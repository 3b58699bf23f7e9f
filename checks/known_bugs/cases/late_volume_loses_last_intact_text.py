"""A text is intact on only one node, which starts once without its volume. When the volume returns, the text must be readable again.

With --control, the node stays down for as long instead.
"""
import os
import pathlib
import secrets
import shutil
import signal
import time

from local_cluster import log_event, poll_until, run_case, start_cluster
from unreadable_text_keeps_replica_lagging import flip_bit

ABSENCE_SECONDS = 10


def run_scenario(is_control: bool, restarts_peers: bool = False) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        word = secrets.token_hex(12)
        cluster.put_document("old", 1, f"ticket {word}")
        cluster.put_document("other", 1, "printer")
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)  # It flushes its store and its segments.
            node.start_process()
            assert cluster.wait_until_healthy()
        holder = cluster.nodes[2]
        data_directory = holder.get_flag("--data-dir")
        holder.stop_process(signal.SIGTERM)
        for node in cluster.nodes[:2]:
            flip_bit(node.get_flag("--data-dir"), word.encode())
        if not is_control:
            os.rename(data_directory, data_directory + ".volume")
            holder.start_process()
        time.sleep(ABSENCE_SECONDS)
        log_event(cluster.run_command("cluster")[1])
        if not is_control:
            holder.stop_process(signal.SIGTERM)
            shutil.rmtree(data_directory)
            os.rename(data_directory + ".volume", data_directory)
        for node in cluster.nodes[:2] if restarts_peers else []:
            node.stop_process(signal.SIGTERM)
            node.start_process()
        holder.start_process()
        if restarts_peers:
            time.sleep(3)  # A read before the deletion would detect the damage again.

        def is_readable() -> bool:
            return word in str(cluster.send_request("GET", "/v1/orgs/acme/documents/old?user=ann")[1])

        has_text = poll_until(is_readable, 5 if restarts_peers else 15)
        copy_count = sum(any(word.encode() in path.read_bytes() for path in pathlib.Path(node.get_flag("--data-dir")).glob("**/texts/*"))
                         for node in cluster.nodes)
        log_event(cluster.run_command("cluster")[1])
        log_event(cluster.send_request("GET", "/v1/orgs/acme/documents/old?user=ann"), f"nodes with an intact copy in their text files: {copy_count}")
        log_event("".join(line[:220] + "\n" for line in open(holder.log_path) if "identity" in line or "removing" in line or "snapshot" in line)[-2500:])
        return {"is_readable": True}, {"is_readable": has_text}


if __name__ == "__main__":
    run_case(run_scenario)
