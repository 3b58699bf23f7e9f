"""A proxy that delivers one request late."""
import contextlib
import re
import socket
import threading
from collections.abc import Callable


def read_whole_request(connection: socket.socket, data: bytes) -> bytes:
    """Continue data, which has the headers of a request, to the end of its body."""
    if b"\r\nExpect: 100-continue" in data:
        connection.sendall(b"HTTP/1.1 100 Continue\r\n\r\n")
        data = data.replace(b"\r\nExpect: 100-continue", b"")
    length = re.search(rb"\r\nContent-Length: (\d+)", data)
    while length and len(data.partition(b"\r\n\r\n")[2]) < int(length[1]) and (received := connection.recv(65536)):
        data += received
    return data


class HoldingProxy:
    """Forwards to a router, but keeps the first PUT or DELETE and closes its connection, as a load balancer's timeout does."""

    def __init__(self, router_address: str) -> None:
        self.router_address = ("127.0.0.1", int(router_address.split(":")[1]))
        self.held_requests: list[bytes] = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(self.router_address)
            for source, destination in (client, server), (server, client):
                threading.Thread(target=self.copy_bytes, args=(source, destination), daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if data.startswith((b"PUT ", b"DELETE ")) and not self.held_requests:
                    self.held_requests.append(read_whole_request(source, data))
                    source.shutdown(socket.SHUT_RDWR)
                else:
                    destination.sendall(data)

    def deliver_held_request(self) -> bytes:
        return self.queue_held_request(f"127.0.0.1:{self.router_address[1]}")()

    def queue_held_request(self, router_address: str) -> Callable[[], bytes]:
        """Write the request to a router, which may be paused, and return a function that waits for its status line."""
        connection = socket.create_connection(("127.0.0.1", int(router_address.split(":")[1])), timeout=20)
        connection.sendall(self.held_requests[0])

        def read_status_line() -> bytes:
            with connection:
                return connection.recv(65536).split(b"\r\n")[0]

        return read_status_line
