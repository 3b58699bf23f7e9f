"""A backup that ends during `recover` must fail, or have every document that the cluster has.

Its draft omits a ticket that was edited after its marker, and the recovery loses that edit. `recover` is paused at
intervals, so that the backup can end between two of its steps. With --control, the survivor has the edit.
"""
import contextlib
import os
import signal
import subprocess
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, log_event, run_case, start_cluster


def read_cursor(cluster: Cluster, cursor: str, document_ids: set[str]) -> str:
    while True:
        page = cluster.require_success("GET", f"/v1/cuts/lines?cursor={urllib.parse.quote(cursor)}")
        document_ids.update(line["id"] for line in page["lines"] or [])
        cursor = page["next"]
        if page["done"]:
            return cursor


def finish_backup(cluster: Cluster, cursor: str, document_ids: set[str]) -> bool:
    try:
        cursor, = cluster.require_success("POST", "/v1/cuts/advance", {"cursors": [cursor], "final": True})["cursors"]
        cluster.require_success("POST", "/v1/cuts/seal", {"cursors": [read_cursor(cluster, cursor, document_ids)]})
    except AssertionError as refusal:
        log_event(refusal)
        return False
    return True


def pause_at_intervals(process: subprocess.Popen[bytes], has_backup_ended: threading.Event) -> None:
    while process.poll() is None and not has_backup_ended.is_set():
        time.sleep(0.03)
        process.send_signal(signal.SIGSTOP)
        has_backup_ended.wait(0.5)
        process.send_signal(signal.SIGCONT)


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster, ThreadPoolExecutor() as executor, contextlib.ExitStack() as cleanup:
        survivor, *lost_nodes = cluster.nodes
        document_ids: set[str] = set()
        cluster.put_document("ticket", 1, "ticket")
        cursor, = cluster.require_success("POST", "/v1/cuts", {})["sections"][0]["cursors"]
        time.sleep(1)
        if not is_control:
            survivor.stop_process()
        cluster.put_document("ticket", 2, "ticket")
        cursor = read_cursor(cluster, cursor, document_ids)
        assert not document_ids
        time.sleep(1)
        for node in cluster.nodes:
            node.stop_process()
        survivor.start_process()
        time.sleep(4)  # `recover` waits for the maps of routers until then.
        recovery = subprocess.Popen([os.environ["GENSWITCH_BINARY"], "recover", "--join", survivor.get_flag("--listen"), "--credentials", f"{cluster.directory}/credentials",
                                     "--lost", ",".join(node.get_flag("--listen") for node in lost_nodes), "--accept-data-loss"],
                                    stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cleanup.callback(recovery.kill)
        has_backup_ended = threading.Event()
        backup = executor.submit(finish_backup, cluster, cursor, document_ids)
        backup.add_done_callback(lambda _: has_backup_ended.set())
        pause_at_intervals(recovery, has_backup_ended)
        assert recovery.wait() == 0
        log_event(f"is_sealed={backup.result()} document_ids={document_ids}")
        cluster.require_success("GET", "/v1/orgs/acme/documents/ticket")
        return "is sealed without the ticket: False", f"is sealed without the ticket: {backup.result() and not document_ids}"


if __name__ == "__main__":
    run_case(run_scenario)
