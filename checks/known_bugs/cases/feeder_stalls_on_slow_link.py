"""Of 3,000 changed tickets of 100 KB, the feeder must deliver 30 within 30 s, in which a link of 4 Mbit/s can carry about 150.

--control changes only 400 tickets, which form one batch.
"""
import contextlib
import socket
import threading
import time

from delaying_proxy import start_thread
from local_cluster import poll_until, start_cluster
from postgresql_feeder import run_case_with_database, run_sql, start_feeder


class BandwidthLimitingProxy:
    """Forwards TCP connections to target_address. Their requests share bytes_per_second equally."""

    def __init__(self, target_address: str, bytes_per_second: int) -> None:
        host, port = target_address.split(":")
        self.target, self.bytes_per_second = (host, int(port)), bytes_per_second
        self.lock, self.next_send_time = threading.Lock(), 0.0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        start_thread(self.accept_connections)

    def accept_connections(self) -> None:
        while True:
            client, router = self.listener.accept()[0], socket.create_connection(self.target)
            start_thread(self.copy_bytes, client, router, True)
            start_thread(self.copy_bytes, router, client, False)

    def copy_bytes(self, source: socket.socket, destination: socket.socket, is_limited: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                if is_limited:
                    with self.lock:
                        send_time = self.next_send_time = max(self.next_send_time, time.monotonic()) + len(data) / self.bytes_per_second
                    time.sleep(max(0, send_time - time.monotonic()))
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def count_pending_tickets() -> int:
    return int(run_sql("-c", "SELECT count(*) FROM search_outbox WHERE key[1] = 'ticket'"))


def run_scenario(is_control: bool) -> tuple[str, str]:
    ticket_count = 400 if is_control else 3000
    run_sql("-f", "helpdesk.sql", "-c", f"""
        INSERT INTO tickets SELECT 'large', id, 'printer', 'open', 'bob', 'support' FROM generate_series(1, {ticket_count}) AS id;
        INSERT INTO comments (org, ticket_id, body) SELECT org, id, repeat('The printer is offline again. ', 3400) FROM tickets;
        ANALYZE""", "-f", "outbox.sql", "-c", "UPDATE tickets SET status = 'closed'")
    assert count_pending_tickets() == ticket_count
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        proxy = BandwidthLimitingProxy(cluster.routers[0].get_flag("--listen"), 500_000)
        with start_feeder(cluster, proxy.url):
            has_progress = poll_until(lambda: count_pending_tickets() <= ticket_count - 30, 30)
    return "has_progress=True", f"has_progress={has_progress}"


if __name__ == "__main__":
    run_case_with_database(run_scenario)
