"""A proxy holds the bytes of a router's connection for calls to one node. Writes must reach that leader through its followers.

With --control, no connection stalls.
"""
import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from delaying_proxy import ChunkQueue, DelayingProxy
from local_cluster import run_case, start_cluster

ORGS = [f"org{index}" for index in range(48)]


class CallDelayingProxy(DelayingProxy):
    def receive_chunks(self, source: socket.socket, chunks: ChunkQueue) -> None:
        with contextlib.suppress(OSError):
            is_call_link = b"calls" in source.recv(65536, socket.MSG_PEEK)  # The ALPN name in the ClientHello.
            while chunk := source.recv(65536):
                chunks.put((time.monotonic() + (self.delay_seconds if is_call_link else 0), chunk))
        chunks.put(None)


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "6") as cluster, ThreadPoolExecutor(len(ORGS)) as pool:
        proxy = CallDelayingProxy()
        proxy.restart_node(cluster.nodes[0])
        assert cluster.wait_until_healthy()
        time.sleep(10)  # The leadership returns to the preferred replicas.
        for org in ORGS:
            cluster.put_document("t-1", 1, "ticket", org=org)
        proxy.delay_seconds = 0 if is_control else 16
        return {200}, set(pool.map(lambda org: cluster.send_request("PUT", f"/v1/orgs/{org}/documents/t-1", {"version": 2})[0], ORGS))


if __name__ == "__main__":
    run_case(run_scenario)
