"""The feeder must send a ticket of 1,000,000 bytes over a link of 12 KB/s, which needs 84 s for it. It takes up to 150 s, and needs root and ip.

A small ticket of the same transaction shares its request.
With --control, the same number of characters has 1,125,000 bytes, so that the ticket gets a request of its own.
"""
import ctypes
import socket
import subprocess
from pathlib import Path

from bulk_line_support import SINGLE_NODE_FLAGS
from delaying_proxy import start_thread
from feeder_support import start_database, start_feeder
from large_document_fails_on_slow_link import accept_connections
from local_cluster import log_event, run_case, start_cluster

CLONE_NEWNET = 0x40000000
BYTES_PER_SECOND, TIMEOUT_SECONDS = 12_000, 140


def run_scenario(is_control: bool) -> tuple[object, object]:
    word = "tickét, " if is_control else "ticket, "
    # On loopback, a send buffer takes the whole request. A private network namespace limits it, as on a slow link.
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 65536")
    with start_database() as database, start_cluster(*SINGLE_NODE_FLAGS) as cluster, socket.socket() as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        start_thread(accept_connections, listener, int(cluster.routers[0].get_flag("--listen").split(":")[1]), BYTES_PER_SECOND)
        with start_feeder(cluster, database, f"http://127.0.0.1:{listener.getsockname()[1]}"):
            database.run_sql(f"""INSERT INTO tickets VALUES ('acme', 1, 'A ticket', 'open', 'ann', 'support'), ('acme', 2, 'A small ticket', 'open', 'ann', 'support');
                INSERT INTO comments (org, ticket_id, body) VALUES ('acme', 1, repeat('{word}', 125000))""")
            is_drained = database.wait_until_outbox_is_empty(TIMEOUT_SECONDS)
        log_event(Path(cluster.directory, "feeder.log").read_text())
        return (True, 200), (is_drained, cluster.send_request("GET", "/v1/orgs/acme/documents/ticket-1?user=ann")[0])


if __name__ == "__main__":
    run_case(run_scenario)
