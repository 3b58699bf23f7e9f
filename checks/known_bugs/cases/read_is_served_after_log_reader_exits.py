"""A logged read is answered only once its entry is written (docs/access.md), also after the reader of the log's pipe has exited.

With --control, the reader stays.
"""
import os
import select
import signal
import subprocess

from bulk_line_support import SINGLE_NODE_FLAGS
from local_cluster import log_event, poll_until, run_case, start_cluster

READ_PATH = "/v1/changes"


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster(*SINGLE_NODE_FLAGS) as cluster:
        cluster.put_document("ticket", 1, "ticket password")
        router = cluster.routers[0]
        router.stop_process(signal.SIGTERM)
        read_descriptor, write_descriptor = os.pipe()
        router.child = subprocess.Popen(router.argv, stdout=write_descriptor, stderr=write_descriptor)
        router.pidfd = os.pidfd_open(router.child.pid)
        assert poll_until(lambda: cluster.summarize_search()[0] == 200, 30)
        if not is_control:
            os.close(read_descriptor)
        status, page = cluster.send_request("GET", READ_PATH)
        log_event("read:", status, page)
        has_entry = is_control and bool(select.select([read_descriptor], [], [], 5)[0]) and READ_PATH.encode() in os.read(read_descriptor, 1 << 16)
        return {"is_served_without_entry": False}, {"is_served_without_entry": status == 200 and not has_entry}


if __name__ == "__main__":
    run_case(run_scenario)
